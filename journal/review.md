# Independent reviews

## The first review

A model that wrote none of the code read it at about `cadb2a1`, looking for lost data, wrong answers, wedges, and crashes
that a client or a hint can cause. It ran no benchmark and no cluster. Unless a test is named, a finding is only reasoned.
Witnessed hints have [their own section](witnessed-hints.md#independent-review).

### Fixed

| Bug | How it was known | Fix |
|---|---|---|
| A signal could abort a node on a real disk. `io_getevents` returns `EINTR` when it has no event and a signal is pending, even with a zero timeout | The kernel's `fs/aio.c`; a test that failed before | It counts as no event |
| A WebSocket client that pings and never reads grew the node's memory until the 30 s stall limit. tungstenite queues every pong, and goes on reading | Its source; a test that sent 128 MiB unhindered | A ping waits for its pong to be written |
| Deployed code did not count towards a block's size. One step can run a whole lane, and the default gas limit buys 50 MB of code, so a client could reach the sealer's 32 MiB assertion | A test put 2.4 MB in one block. The abort itself was not reproduced | Code counts |
| The leader's own speculation had no gas budget, and checks no nonce. Transactions that never pay could each take 16 million gas of a warmer, and park with about 16 MB of EVM memory, 2,048 at a time | Reasoned; no new test | It has the followers' 2 million. A longer transaction is warmed as wide, after its nonce and funds are checked |

### Found, and left

- **Work that nobody pays for.** A transaction with a wrong nonce still gets 2 million gas of speculation on a follower
  and on the leader, and up to about 5 MB while parked. One that is refused after four wide rounds has had several runs on
  the executor. Only a per-client limit in front of the nodes bounds the rate.
- **Slow transactions delay everyone.** The executor looks at the clock every 16 steps, and a step can be 16 million gas
  of precompiles, or a lane scouted again. Nothing is lost, but no block is cut meanwhile.
- **A cut-off leader can name an old head,** because `Outlet::answer_head` confirms nothing when no block is in flight.
  Confirming would add a log entry for reads on an idle chain. A
  [roll call](load-balancer.md#the-leader-proves-that-it-leads) has since closed it.
- **Coroutine stacks take two mappings each.** With 16 workers, every gateway and warmer thread at its 1,024 would pass
  Linux's default `vm.max_map_count` of 65,530, and abort. That needs all 32 threads to have peaked.
- **A speculation that is abandoned keeps its EVM memory** in the idle pool, however much gas it burned.
- **"On the curve" does not check the scalars** in `signatures`: a wrong digit or parity gives a valid point. That part rests
  on the reasoning below, the tests, and the audit's use of libsecp256k1.

### Checked, and nothing found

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

### Not reached

`consensus`; the store's reads, merges and import; the cache's eviction and index; the SIMD Keccak and lattice; the audit;
the peers' handshake; backup; filters and subscriptions; the real cost of precompiles; and whatever landed during the review.

## The second review

Another model that wrote none of the code read it at `0d614c1`: rehearsals and packs, the assumptions about libraries
against their sources, the `unsafe` blocks, and the path of a verdict. It ran no benchmark and no cluster.

### Fixed

| Bug | How it was known | Fix |
|---|---|---|
| One cheap transaction could stop the executor for seconds, once in each process. revm's `c-kzg` feature loads the whole trusted setup at the first point evaluation | The test of the deepest precompiles took 3.0 s of CPU and 104 MiB. It now takes under 10 ms and 4 MiB | The feature is off, so revm checks proofs with `blst` and one point of the setup. A throwaway program found that the two agree on 5,472 proofs: 617 valid, the others with flipped bits, points at infinity or scalars out of range. Our conformance data has no file for this precompile. Loading the setup at the start would have cost every node the time and the memory |
| A stop could lose receipts on a WebSocket. The node stopped reading, wrote its replies and dropped the socket. With input unread, even a pong, Linux then resets the connection and discards what it has not sent. A client still sending a message that was too large got a reset instead of code 1009 | Two tests that failed before | The node reads on until the client closes: for 30 s at most, or 1 s during a stop |
| "Refused" could be wrong after an outage of two minutes. A gateway forgot a transaction at the end of its lifetime, while the leader held a copy. That copy's refusal then answered a resubmission, whose own copy could still be applied | A test that failed before | Forgetting a transaction starts a new round |
| mimalloc's `no_thp` does not turn huge pages off. It only leaves out `madvise`, so a host set to `always` would give the [tripled memory](memory.md) | Its `prim/unix/prim.c`. This machine is set to `madvise`, so the growth was not reproduced, and there is no test. A copy of the function, reading a file of its own, set the process's flag | On such a host the process refuses huge pages. Refusing them everywhere would also undo `on_huge_pages`, which such a host now goes without |

### Rehearsals and packs

Nothing was found. `evm/tests/execution/rehearsals.rs` rehearses each transaction of a random chain on a state up to three
transactions old, and compares what stands with a fresh machine's result. It covers three forks, creations, self-destructs,
delegations, running out of gas, and a coinbase that is absent, empty, about to overflow, a sender or a contract. In 20,000
chains 40,950 rehearsals stood on a changed state and 68,445 fell, with no difference. Its default 256 chains caught each of
six planted mistakes: ignoring a look at the coinbase, the timestamp, `NUMBER`, `BLOCKHASH`, a zero tip, and an overflow.

| Worry | Why it holds |
|---|---|
| The block | Only its number and timestamp vary. Room for the gas is made before the rehearsal is looked at |
| The coinbase | revm keeps every account that it loads in its table, even after a revert, so `used_coinbase` misses none |
| Code | It is keyed by its hash. The executor keeps only committed code at hand, and never its absence |
| Refusals | A refused rehearsal is dropped, and the nonce is checked before one is confirmed |
| A stale pack | `as_of` is published after the cache has that block, and a voided lease gives its waiters the written value |
| A change of leader | Packs and rehearsals die with their sequencer. An executor that lingers can neither propose nor confirm |

### Found, and left

All of this is only reasoned.

- **A WebSocket keeps the buffer of its largest message** until it closes, outside the budget for large requests.
  tungstenite reserves a frame's whole length and never shrinks. `docs/api.md` says so.
- **A large HTTP reply can outlive its share of the budget.** hyper drops the body while up to 64 KiB is unsent, and that
  slice keeps the whole allocation, for 30 s at most.
- **An HTTP client that closes its sending side gets no reply,** because hyper takes that for a disconnection. The same
  rule lets the pools skip the work of clients that have gone.
- **`io_submit` writes to each request** (`aio_key`), which `aio.rs` lends it as shared. It writes zero over zero. This is
  from memory of the kernel, whose source was not opened.

### Checked, and nothing found

| Part | What was followed |
|---|---|
| rustls 0.23.49 | After 2^24 records, some hours of a busy link, the sender updates its keys. The receiver's answer waits for a write that never comes, so `check_open` sees no byte, and the sender does not wait for it. No tickets are sent. `complete_io` flushes the handshake's last message, and gives up on a timeout |
| hyper 1.13.1 | The header timeout also covers an idle connection. A graceful stop closes one that has sent nothing |
| tungstenite 0.30 | A frame's length is checked before room is reserved. `feed` waits for a blocked write, so the output is bounded |
| corosensei | A worker is always started, and returns before it is dropped. Its source was not opened |
| Asynchronous reads | Buffers and files outlive their reads, and no wake-up is lost. Nothing uses io_uring |
| `unsafe` | Every block outside `bench` and the examples. Each use of vector instructions follows a check of its features |
| Outlet, returns, driver | A refusal on state leaves only after a later entry of its term commits. A refused proposal always ends the term, so blocks have no gap |
| `node` | The order of stepping down and applying; the router's lock, under which nothing waits for a thread; the paths of a stop. Not `admin.rs`, nor the correction of a state root |

## The third review

A third model that wrote none of the code read what changed from `0d614c1` to `7c03f7d`. It ran no benchmark and cut no power.
Unless a test is named, a finding is only reasoned.

### Fixed

| Bug | How it was known | Fix |
|---|---|---|
| `clear-halt` named a node whose state differed from the majority's, and resumed commits all the same. If the root was right, leadership did not move, so the node that had caused the halt went on leading | A test in `cli/tests/audit.rs` that failed before | It refuses until that node is stopped |
| An archived segment was queued to be cut down before its replacement by a link was durable. Only a handle that happened to stay open held the cut back, and not after a failed sync | Reasoned; no test | The folder is synced first |

### Tests that their authors changed

| Test | As strict as before? |
|---|---|
| The store's crash at any step | Yes. Its floor is still the position that the store claims to be durable |
| The store's failing disk | No: it now forces a save, so nothing showed that one comes unasked, or that its failure stops blocks. A new test shows both |
| The executor's oracle | Stricter: it compares old values too |
| Replication's tests, across elections | Yes for safety. They no longer fail on a needless election, or on an error that a retry cures |
| The process tests' `send`, which retries code 5 | No, on purpose. Rolling operations and a leader's full disk still allow no refusal. Elsewhere only a lasting one fails |
| Two rejoin reads at `pending` | Yes. The balance must still be exact, and only `pending` promises that. `Cluster::check` still reads `latest` |
| `serve-while-recovering` by `blackout` | The same bug and promise, on an easier fault, with eight seeds for four. It tests the judge, not the node. A missing count no longer passes for a catch |
| The gateway's queue | Yes: the same steps on a queue above the new floor, and one at it |
| The demand for witnesses | No: the limit on the load had gone from 0.9 to 0.95. It is 0.9 again, and passes |
| The `eviction` scenario | Stricter: it keeps `self` as a rival, adds one, and requires the rate. It measures only 5 s |
| The `saturated` scenario | The same limits, but memory is compared from the 30th second, not the 10th. So it accepts the early growth that [failed it](memory.md#the-saturated-scenario), and would see a slower leak |
| The `lagging` scenario | Stricter: distrust must occur, and the chain must be as long as the lag |

### Found, and left at the time

All five were mended afterwards: no test lost an unsynced write; none showed that donors share a copy; the audit took any
correction on trust; a correction left the witness sums wrong; and one study could run 66 million gas.

### Checked, and nothing found

| Part | What was followed |
|---|---|
| The roll | A call is numbered after its question. Answers from another term or a recovering node do not count. A commit is announced before the confirmation. The core and the mailbox drop their questions together |
| Saves | Parts, then the folder, then the manifest and its rename are synced, and only then is an input removed. While a save runs or fails, the parts of both manifests stay. A part is open until it is synced, so a failed write-back is reported. A checkpoint links only saved parts |
| Freeing | A file is cut only with no name and no other opener. One that a crash brings back short is garbage, or sums that fail their check |
| Names in the cache | The three kinds of key hash 20, 32 and 52 bytes, under a secret of each process. A client can try only by filling the cache, at 2^-104 a look-up. A code hash's entry is in no index, and is freed with its account |
| Corrections | One is sealed only on the scanned block, before a sequencer starts |
| Stand-ins, the heir | A stand-in reaches only a hint's keys, never the cache or a witness. The heir fills under ordinary leases |
| Four donors | A part has one fetcher at a time, and is checked whoever sent it. One that is put back is seen before the first donor ends |
| The floors of admission and the gateway | They admit at most 32 and 8 more |
| corosensei 0.3.4, from its source | Dropping a parked coroutine does unwind by a panic, and one that has returned does not. A coroutine cannot leave its thread. A stack is two mappings with one guard page |

## After recipes, wide merges and the API's budget

Three more models, none of which wrote the code, each read a third of it for faults and for design. Every fix has a test that failed first,
but for three small ones in the API.

| Part | Found and fixed | Left |
|---|---|---|
| The API | A relayed filter poll that was lost made the next one skip changes. A connection on the low-priority threads could abort a stopping node. A full budget could hide the id of a filter that had been made. WebSocket text and close frames were not checked | Readers at the lowest priority briefly take locks that payments need. No WebSocket library bounds a frame's buffer, so the framing stays ours |
| Storage and the audit | Three ways past the [doubt of old values](audit.md#reads-before-the-wrong-block): traces read the write set directly; an older store had no posting of its correction; `backup --node` copied a halted node. A node that returned during a halt heard of it a second late, and is now told as it connects | The machine that runs `init` holds every node's secret for its sums, as it holds their keys |
| Recipes | One busy sender's address became a constant in everyone's hints. Bounced and unfunded calls taught or spoilt recipes. Creations and authorizations followed other calls' shortcuts. Self-payments counted as failures. Dropped runs kept their memory, and idle stacks could use up a process's mappings | Remainders, strides and string keys get no recipe. A funded client can switch one off |

The first of the storage faults is the lesson: the fix for a wrong answer had covered the one path that its author knew.

Two tests had been loosened by their authors. The donors' test excused a chunk that was fetched twice when a donor died; the code was mended
and the limits restored. The bound on a year's runs of postings rose from 34 to 50 with the wider merges, which is sound: twelve seeds of a model
gave peaks of 49-52, and a mean of 23.

A cluster made by b5d788c opened, grew, verified and replayed under the new code, after a stop and after a kill. The assumptions about revm,
corosensei, alloy-trie, hyper and tokio were read against their source, and the abort above was the one mismatch. Those about `fsync`, rustls and
zstd had not changed, and were not read again.

## After AVX2 and slumps

One more model read `045f699..3dccea2`. It found no wrong answer. What it found in [the slump rule](slow-leader.md#what-we-got-wrong) and in
[the signatures' tests](sender-recovery.md#avx2-after-all) is fixed. Left: a leader's form carries no term, so a node that missed the last few could
inherit an old rate; and the vectors' methods are sound only because one module alone names them. The source of `std::arch` was not at hand.

## The recovery rules

A model that wrote none of them read [the argument](../docs/consensus.md#why-nothing-is-lost) against `consensus`, `log`, `replication` and the opening of
a folder, at about `130ea14`.

**Verdict: the argument holds, but the code departed from it in four places, and it left one case open.** All five are closed (1efd81e), each with a test
that loses something without the fix.

| Found | What was lost | Fix |
|---|---|---|
| A forced leader did without the former majority for every addition of its term, though a forced start is just when nodes get added | Receipts, with four old disks of nine | Only for an addition that it inherits |
| After a lost record header the block's bytes were searched, and a record found there was mended into the log. A client can shape its bytes like the very entry that holds them | One node had another block under the same term and index. The test plants the bytes; no transaction was built that gets them through compression | Such a record is used only if it starts where the rebuilt entries before it end |
| Empty disks were not counted while the best log was the one that `init` made | Eight wiped nodes and one folder deployed again began the chain anew, unasked | They always count |
| A forced muster asked only the members that its own log named | Four old founders gave up blocks that four running nodes held | A poll names the sender's last entry. A forced muster always listens for 3 s, and waits while it hears a better log |
| Five nodes could grow to eleven, and then be a minority that musters alone | Receipts, with five old disks of eleven | That growth is refused until one of the five is removed |

Two fixes for the forged record were dropped on paper. Never using what a search finds would stop a cold start for one zeroed page in a leader's log. Preferring a
peer's copy would let the forgery spread when every log is damaged. A secret in each record's checksum would end the matter, but needs a new format.

The test of five empty disks now waits those 3 s before its limit of one second begins. With the fixes, seeds 910,000 to 919,999 pass, and 279 of them stay stopped
for a damaged entry. The storms had found none of the five: they never force a start, grow past ten, or write real records.

**Left,** and listed in the docs: the [needless waits](../docs/cold-starts.md#when-a-forced-start-loses-nothing), of which one flipped bit and a power cut can cause two; a node whose
addition failed counts as an old disk while it runs; and `--force-start` cannot give up an entry of an older segment.

| Checked, by reasoning | Why it holds |
|---|---|
| Forgotten votes and damaged term files | A barrier's holders never vote for a candidate that lacks it, and one that restarts must store a later barrier. Reusing a term takes five faults |
| Growing and shrinking between four and nine | Each earlier list is stored by more nodes than can be old, or by all. A removed member is needed by any muster of a list that names it |
| A power cut during a mend | The remains and the mark keep their claim until the log meets it. A cut removes only entries that a better log lacks |
| The operator's word | It must be covered by the log's list, and ends with the next leader. A node that keeps it while cut off blocks the growth that would make it false |
| Block time | It is read only through the agreed clock, judged against all members, and never falls below the head's. No rule of the log uses it |
| Relaying | A message is delivered only after its sender's own notice, under an id that is new in each run. Consensus sees only delay and loss |

| Test that its author replaced | As strict as before? |
|---|---|
| Seven nodes after a minute | It pinned the bug. Eight now wait three minutes, say for whom, and must settle in half the time |
| The salvage that cut the log | Stricter: the sound records must remain, over two starts, and every byte of every file is flipped |
| Another version's log | Right: the old one flipped the version byte, which is now damage and has its own test |
| A deposed leader's refusal | It catches the same bug by the same promise, and checks that the seed passes without it. It no longer shows that storms reach the case |
| Storms that may stay stopped | Only unbounded storms may, and only if some node's next entry has no copy that fits. Such a seed checks no other node's liveness, and the excuse covers the needless waits |

**Not checked:** real power cuts; the copying of stores; backups, beyond the entry that `restore` adds; the peers' handshake; the model check's own code.

## Signatures in batches

The same model read [the argument](batch-signatures.md#the-chance-that-a-forgery-passes) against `signatures` and its caller.

**Verdict: sound. A wrong signer passes with at most 2^-64 a batch,** if the generator cannot be told from random. Nothing was changed.

| Checked | Found |
|---|---|
| What a proof may be | Ranges, parity and both curve equations are tested before the sum, in every lane. The hash is reduced as the library reduces it |
| The coefficient | All 64 bits count, −2^63 included, and each signature has its own |
| Digits | For each width and both kinds of vector, the top digit fits its window and the buckets, and no shift reaches 128 |
| A failed addition | A zero `z` survives `add`, `add_jacobian` on either side, and `double`. A scalar that splits too long fails the check |
| The caller | The leader hashes the raw bytes itself, and refuses a high `s` afterwards. The sender that a hint names only steers admission |

A throwaway test drew keys, scalars and hashes with long runs of ones and zeros, to stress carries and the inversion, in batches of 1 to 300. With IFMA and with AVX2, 551,533 right
proofs passed and 154,320 batches with one forgery failed. The wide recovery always agreed with libsecp256k1.

**Not checked:** the limb bounds were not derived again, and `ruint` and `rand` were not read.

## Tokens, and the cache without locks

The same model read [the argument](witnessed-hints.md#why-it-is-sound) and [the leases](coherence.md) against `state`, at about `9eb1452`.

**Verdict: no stale fill was found. A forged witness passes with 2^-64 a try, plus the chance of a collision in its token.** Tokens then had 160 bits, so for a follower that is also
a client the second term was the larger from about 2^49 hashes, made offline, and neared one at 2^80. One collision would have forged a balance of its own in any contract. They now
have 192 bits: the term stays under 2^-64 up to 2^64 hashes, and a collision takes 2^96.

| Checked | Found |
|---|---|
| Hiding a member among the closed tokens | It carries the family's mark, so absence is not concluded. A test fails without that rule |
| A token twice | Opened members and closed tokens each ascend, and one in both lists has the mark, which turns on the comparison |
| The bucket, and one witness for several keys | Both follow from the key's family, never from the label. No test failed without that rule, and one now does |
| An old witness | It passes only if the bucket is the same again. The lease is taken before the sum is loaded |
| A write that finds its set locked | The set stays locked until it is emptied, so nobody sees the entry that was left |
| A lease taken on a locked set | It counts only writes that have reached the store |
| Large values | They change only under their set's lock, so one read after the entry is no older than the entry |
| The store's view | It is taken after the lease, for each batch |
| Saved sums | A chunk is copied between blocks, and the newest block's hash ties the file to the chain |

**Not checked:** weak memory, but by reading the fences; the write buffer; how the executor ages a pack. The comparison of opened with closed tokens has no test that fails
without it, since a repeated token fails the sum anyway, but for a chance of 2^-63.
