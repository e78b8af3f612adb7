# One call has every leader's block withdrawn, or ends every checker

**Trigger.** A bug outside compiled paths, which every node has, makes one call's result wrong, or makes its check panic.

**Harm.** The gateway sends the call to each new leader. With the first planted, the call ran to its timeout of 30 s. With the second, the leader gave the share to one follower after another, and payments stopped.

**Fix.** A checker tells all nodes which transaction it blames. Once blamed blocks of two makers have been withdrawn, a new leader drops that hash for a minute (`audit/src/live/culprits.rs`).
A worker that panics votes against the block from the panic hook, and lingers for 3 s, since a vote lapses with its node. That bars the transaction at once, and the maker does not run it again.

| Rejected | Why |
|---|---|
| Bar what two withdrawals have in common | The innocent payments are run again too |
| Bar the function | One odd call would stop a popular contract |
| Withdraw when two holders of a share are lost | Four followers that are killed at once look the same |
| Park the panicking thread, and go on | It keeps the panic hook's lock, which a restart in place needs |

**Left.** Each new transaction that meets the bug costs two pauses, or two nodes. A check that overflows its stack or exhausts memory runs no hook. The list is in memory.

**Tests.** `cli/tests/culprits.rs`. Both timed out before the fix.
