# P7: a read at `pending` waited 5 s twice
Status: fixed

**Found by** the wallets tester, at a node with a hung disk that was then cut off: the read failed after 9.4 s.

**Cause.** The wait for the node's own receipts and the wait for the leader each had 5 s.

**Fix.** A request has one deadline for both.

**Test**, seen to fail first: `stale::a_read_has_one_deadline_…` in `crates/rpc/tests/api`. The script exits 0, with 5.0 s.

**Cost.** None.
