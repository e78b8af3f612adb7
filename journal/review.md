# An independent review

A model that wrote none of the code read it at about `cadb2a1`, looking for lost data, wrong answers, wedges, and crashes
that a client or a hint can cause. It ran no benchmark and no cluster. Unless a test is named, a finding is only reasoned.
Witnessed hints have [their own section](witnessed-hints.md#independent-review).

## Fixed

| Bug | How it was known | Fix |
|---|---|---|
| A signal could abort a node on a real disk. `io_getevents` returns `EINTR` when it has no event and a signal is pending, even with a zero timeout | The kernel's `fs/aio.c`; a test that failed before | It counts as no event |
| A WebSocket client that pings and never reads grew the node's memory until the 30 s stall limit. tungstenite queues every pong, and goes on reading | Its source; a test that sent 128 MiB unhindered | A ping waits for its pong to be written |
| Deployed code did not count towards a block's size. One step can run a whole lane, and the default gas limit buys 50 MB of code, so a client could reach the sealer's 32 MiB assertion | A test put 2.4 MB in one block. The abort itself was not reproduced | Code counts |
| The leader's own speculation had no gas budget, and checks no nonce. Transactions that never pay could each take 16 million gas of a warmer, and park with about 16 MB of EVM memory, 2,048 at a time | Reasoned; no new test | It has the followers' 2 million. A longer transaction is warmed as wide, after its nonce and funds are checked |

## Found, and left

- **Work that nobody pays for.** A transaction with a wrong nonce still gets 2 million gas of speculation on a follower
  and on the leader, and up to about 5 MB while parked. One that is refused after four wide rounds has had several runs on
  the executor. Only a per-client limit in front of the nodes bounds the rate.
- **Slow transactions delay everyone.** The executor looks at the clock every 16 steps, and a step can be 16 million gas
  of precompiles, or a lane scouted again. Nothing is lost, but no block is cut meanwhile.
- **A cut-off leader can name an old head,** because `Outlet::answer_head` confirms nothing when no block is in flight.
  `docs/api.md` now says so. Confirming would add a log entry for reads on an idle chain.
- **Coroutine stacks take two mappings each.** With 16 workers, every gateway and warmer thread at its 1,024 would pass
  Linux's default `vm.max_map_count` of 65,530, and abort. That needs all 32 threads to have peaked.
- **A speculation that is abandoned keeps its EVM memory** in the idle pool, however much gas it burned.
- **"On the curve" does not check the scalars** in `signatures`: a wrong digit or parity gives a valid point. That part rests
  on the reasoning below, the tests, and the audit's use of libsecp256k1.

## Checked, and nothing found

| Part | What was followed |
|---|---|
| Executor | Every lane is runnable or blocked on a live ticket, through merges. Plans name live lanes. Holds are released. A packed value is used only while later writes are remembered. `BLOCKHASH` cannot wait for ever |
| Driver, warmers, admission | Each job leaves the window and the backlog exactly once. Returned candidates wake a warmer. A dead worker's reads are finished by the disk's thread |
| Refusals | Rounds leave one live copy. Verdicts on state wait for a later commit. The sequencer is gone before a successor's block is applied |
| `signatures` | The limb bounds of `carry`, `reduce`, `negated` and `values`; the parity fix-ups of the split; odd digits; z = 0 is absorbing |
| revm 43 | `catch_error`, `discard_tx` and `finalize` leave nothing behind. See the fuzz run below |
| fsync | After a failure the log truncates and rewrites, and the store writes a new part, so neither trusts a second fsync. Part names are synced before the manifest, and renames after their contents |
| The store's write buffer | Alignment, bounds, publication order, and readers on a replaced node |
| zstd, rustls, hyper, corosensei | Bounded output; `EINTR` and short writes; body and head limits; no coroutine is dropped while parked. Only zstd's source was opened |

A throwaway fuzzer ran 505,000 transactions over random contracts (calls, creates, self-destructs, delegations and
`BLOCKHASH`; three forks) for 40 s. Each went through a machine that had just failed a read, the heedless machine, an
abandoned speculation, a random tracer, the access list and the estimate. Nothing panicked, a reused machine always agreed
with a fresh one, and every old value was right. It sent no EIP-7702 authorizations, and is not kept.

## Not reached

`consensus`; the store's reads, merges and import; the cache's eviction and index; the SIMD Keccak and lattice; the audit;
the peers' handshake; backup; filters and subscriptions; the real cost of precompiles; and whatever landed during the review.
