# Checking a block in shares

## The problem

0.4.0 gave whole blocks to the followers in turn, after the commit. A follower had seen an eighth of a block's payments, so it repeated nearly every read and every signature: 455 µs and 12 disk reads for a `checkout`.
That was too dear to do before a receipt, and it fell behind at 60,000 a second. The follower that hinted a payment already has its sender and its cold values. It lacks only what earlier transactions of the same block wrote.

## What was built

- A block carries a **trail**: each written key's writers, and the values between. It also names its maker, and a checker for each transaction and for the roots.
- A gateway keeps the values that each hint read, with its head at the time. A check lays the later blocks' write sets over them, committed or not. So it begins when the block is appended.
- The leader keeps a **schedule** of the shares that are left. It has no disk. A share ends with a pass from any node but the maker, so safety does not depend on who was asked, or when.

The argument is at the top of `crates/check/src/lib.rs`.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What travels | The trail: 27 bytes a `checkout` with the gateways | Each transaction's reads: 1,580 bytes, in an earlier prototype |
| The trail's order | Latest writer first, each value as a difference from the next. The executor only moves a displaced value to a list, and the write set's own codec serves | Earliest first needs a sort of all steps on the sealer. Not built |
| When it is parsed | Only by a node with a share | In `Block::decode`, where every read of an old block would pay. Not built |
| Who counts votes | The leader: one message a follower | Every node: 56 messages a block, at about 47 µs each. Not built |
| Who confirms a difference | A second follower, asked by the first | The leader, which is the suspect |
| The roots | One follower for 64 blocks, carrying the lattice | A turn a block: each would hash the 4,000 writes, on average, since the last lattice. Reasoned |
| Signatures | The gateway's own result, and libsecp256k1 for one in 32 | libsecp256k1 for all: 42 µs more. `replay` still does that |
| The sweep after a compiled path is disabled | Kept | Deleting it with the turns. With `audit_share` under 1 it alone finds that path's earlier wrong blocks, and the manual promises it. With the default it has next to nothing to do |

## Figures

One shared 32-vCPU machine at a load of 50 to 250, and builds **without** link-time optimisation. All are µs of CPU for a `checkout`. Nothing ran on nine machines.

`cargo run --release -p forewarn-audit --example share_cost DATA_DIR N`, on 249,000 payments, three runs each:

| | Blocks of 800 | Blocks of 80 |
|---|---|---|
| To check an own payment, with the indexes of the whole block | 54-57 | 61-69 |
| To check the roots, on one follower | 4.8-5.4 | 5.3-6.0 |
| Added on the leader's executor | 0.37-0.39 | 0.15-0.19 |
| Added on its sealers | 1.0-1.2 | 0.4-0.7 |
| Bytes, before and after | 497, 524 | 512, 534 |

On four real nodes with 15,000 a second through one follower, at a quieter time, the checking threads took 64 and 65 in two runs, and the roots 8. In a third, 8% of the hints were missing, and they took 82, with 14 for stand-ins.
The old audit took 172 there, and covered half of the blocks. At 9,000 a second on the busy machine, with ten payments in a share, a check took 75.
The schedule took 0.4 of the leader. Most of a check is revm, and 15% is Keccak. The aim of 40 is missed: it would need the leader's own short cuts, which the check is there to doubt.

`replay` of 51,000 payments took 16.1-17.1 s of CPU before, and 16.8-17.9 s after, on a chain with 14% more blocks. A profile gives the trail 0.4% of it. It is no faster.

## What went wrong

- **Searching all 64 recent blocks** for each key that no hint had read was a third of such a check. It was meant to save reads. Only unapplied blocks are searched now.
- **A check that had fallen behind the applier fed on itself.** With one follower offered 15,000 a second on that machine, most hints were skipped. Checks then had to read, lagged, and had to search history for each value, while
  nothing slowed the leader. It gave 950-1,700 receipts a second in three runs, where the old audit, which just gave up, left 6,000-11,100. The guess that an answer which waits is back-pressure was wrong: open-loop clients do not wait.
  Now no block is applied before it passes, a check that has been overtaken is dropped, and stand-ins have threads of their own.
- **Guessing at cold values took a run under revm for each level of reads.** An unhinted check cost 373 µs, and about 50 more on the herald and the disk's threads. With a compiled path to name the keys, and no reads on the herald, it costs 243 (one run each, on the busy machine).
- **Tolerating a write that changes nothing** looked harmless. But a first writer could then claim any value for a key, no execution would show it, and a later reader would believe it. Such a step is now a difference.
- **A second opinion believed later blocks' old values.** If one block only read a stale value and the next overwrote it, history agreed with the leader, and the honest first checker was declared damaged.
  Both now use one reader, which never takes a block's word for a value that it did not write.
- The first test of planted mistakes expected every wrong read to be found. Some leave the block the same, byte for byte. Of 1,100 that changed it, all are found.

## What is still short

A follower that is too busy skips hints, which used to cost it nothing. Now it must read those values for the check. With all of 45,000 a second sent to one follower of three, the cluster receipted 17,000 a second and refused the rest.
Before, it receipted 44,500, and audited about a quarter of them. That is one run each. No core count explains it: about 4 cores were checking. Dealing a busy follower's unhinted transactions to idle ones is untried.

## A slow transaction

Blocks pass in order, so a check of a second would hold up all later ones. The leader sends such a transaction to its checker as it begins its own rehearsal, with its newest values as guesses, and waits for both.
The check then compares that rehearsal's reads. Using the hint for this was rejected: a hint stops at 20 ms, and knows nothing of the sender's uncommitted nonces.
Beside 500 payments a second, their p99 was 19 ms with a call of 85 ms each second, and 16 ms with a call of 2.3 s every four.

That missed a call which is slow only under plain revm. `passkeys` repeats one precompile call, which the leader computes once, so it was never rehearsed, and each held up the chain: p50 was 563 ms, on the busy machine.
A checker now has a small memory of its own for that, and p99 is 12 ms on the quiet one. Other work that the leader's short cuts make brief, such as hashing one large input many times, still takes its checker the full time. That was not measured.

A transaction that cannot be rehearsed, such as one that reads the block's number, still holds up the chain once on the leader and once on its checker.
Both machines move a rehearsal's fee onto the coinbase's new balance with the same few lines, so only `replay` checks those independently.
