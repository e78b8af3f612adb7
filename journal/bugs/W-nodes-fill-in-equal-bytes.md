# W: two nodes, or two spellings, gave equal payments equal bytes
Status: fixed

**Found by** the tester of the clients' fixes, with no fault. viem got two receipts for one payment when its two equal payments were filled in by nodes 0 and 16, or when one had `value: 0n` and the other no value.

**Cause.** [Counting from the lowest number up](H-filled-fee-outgrows-a-tight-budget.md) removed a random start that had hidden both. A node's numbers were those of its id's residue modulo 16, and ids are never used again.
And the count was kept for the request as written.

**Fix.** A member takes the next residue that no older member has, and a cluster of over 16 has 32. A member's rank was rejected, since each removal would move most of them. The count is kept for the fields as they will be signed.

**Tests**, seen to fail first: `fill::members_fill_in_equal_payments_differently_whatever_their_ids` and `fill::equal_payments_differ_however_they_are_written` in `crates/rpc/tests/api`.

**Cost.** With over 16 members, each step is 32 wei or gas. Once ids have passed 15, a change of members between two equal fills can move a residue; the manual lists that.
