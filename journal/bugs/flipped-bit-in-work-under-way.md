# A bit flips in the tables of recent blocks, or in work under way
Status: fixed for the tables

**Found by** the review of known issues. Unit tests reproduced it.

| A flip in | Showed as | Fix |
|---|---|---|
| A block's filter of written keys | A read at an earlier block gave a later value | Each word is there twice, and a bit counts if either has it |
| The list of blocks' hashes | A wrong `BLOCKHASH`, or a block for a hash that none has | A byte of parity. A mismatch ends the node |
| A chain of transactions | A recent transaction was said not to be there | The same, in a byte that was part of its mark |

**Tests**, seen to fail without the fixes: the three in `ledger/src/recent.rs`.

**Cost.** It is on the applier's path: a few instructions for each transaction, and one more store and two more bytes for each write. That was not timed.

**What is left.** A value can flip after its last check: in a call's stack, between the calls of a trace, or as the reply is written. Any check that is added has a moment after it, so no software on one node can close this.
Counters and other single words, such as the head's number, have no checksum either.
`a_bit_that_flips_between_two_calls_of_a_trace_gives_the_second_no_wrong_value` is expected to fail, and stands for the kind.
