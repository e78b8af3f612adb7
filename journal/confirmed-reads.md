# A read needs a second record

## The problem

A block is checked by a second machine. A read is not, and neither is a refusal. With a stale fill or a wrong store planted in one leader, the fault run's clients read wrong slots there.
Its test excused five promises, and the simulation judged no refusal beside a planted fault, and no read of a real cache at all.

## Options

| Option | Verdict |
|---|---|
| Ask a peer for each read | Covers the most. It doubles every read, adds two messages of about 47 µs, and a node that is cut off could serve nothing. Reasoned |
| The key's last write, by the index | Several reads and a decoded block for each value, and impossible once the log is trimmed. Kept as the tie-break |
| The sums for every read | A hot key would take disk reads, and one call reads a dozen hot keys. Reasoned |
| A checksum inside each cache entry | Catches a flipped bit. A stale fill or a wrong store would get a right checksum. Reasoned |
| A background scan against the state root | Finds the fault hours after a client has |
| **Checksums beside the cache, and else the sums** | Built |

The applier notes a 32-bit checksum for each write, in a table that no fill touches. A key that has none is confirmed by reading its bucket, as for a witness, against the node's own sum. It then gets one.
Records can differ for a moment while a block is applied, so a difference is looked at again between two blocks. The first look takes no lock that the applier needs for longer than one line.

## What a difference leads to

The first plan was to take the node out whenever a sum disagreed. But a block with a wrong old value, which `audit_share` under 1 allows, spoils the same sum on every node, and so would any bug in the sums.
One client's read would then have removed all nine. So the log decides, and a store is given up only if the chain contradicts that very value. It is then replaced as a damaged page's file would be.
A wrong cache restarts the process in place. It used to end it, or to mark the node damaged for good, which is why `comes-back` was excused too.

## Refusals

The gateway could compare a refusal with its own state, but a wrong leader would then never learn of it, and the payer would be turned away for ever. So the leader keeps the sender's account with each verdict, and a thread confirms
them in batches after their commit. A value that this term wrote needs nothing, as its block is checked. Comparing the *value* matters: the wrong entry may have left the cache by then, and the key alone would pass.

## Figures

`cargo run --release -p forewarn-state --example reads`, on 576 MB in several runs with `io2`. One run, on a shared machine at a load over 100, with no link-time optimisation. CPU of all threads:

| | Unconfirmed | Confirmed |
|---|---|---|
| A hot key | 156 ns | 189 ns |
| A cold key with no checksum | 38 µs | 83 µs |
| Applying a write | 340 ns, in an older build | 339 ns |

At 10,000 payments a second on a follower, each cold key that a payment's reads need adds 0.45 of a core. No cluster was timed under such reads. Most of both figures is probably threads waking each other:
a hinter, which batches its reads, gets a whole bucket and its witness for under 10 µs. [Clients' reads are now batched too](batched-client-reads.md).

The fault run now breaks no promise with either plant. The node found its own fault and repaired it in both.

## What went wrong

- A planted lost write outlived the restart in place, and the node restarted three times a second. It gave no wrong value. A lasting fault would do the same, and only the log says so.
- A test put a wrong balance into a stopped store, and read the right one. The node had not saved the block that wrote it, and applied that again.

## What remains

- A wrong store on a node that has no usable sums, or that built them by scanning that store. [Since fixed](bugs/W-wrong-store-without-sums.md).
- A bit that flips in a decoded block before it is applied reaches the store, the sums and the checksum alike. Receipts, events and old values are served from such blocks.
- A call is executed once, on one machine.
