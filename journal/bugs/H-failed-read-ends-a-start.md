# One failed read of the genesis record ended a start
Status: fixed

**Found by** the core tester. A node ended with status 1 if one read of `data/genesis/chain` failed, and a cold cluster then waited for it. Nothing was lost.

**Cause.** The ledger reads that file again after the start's survey, and wraps the failure in an error of its own, which the start did not know for one that may pass.

**Fix.** It does now. If the read keeps failing, the next survey has the record copied from a peer.

**Test.** `a_failed_read_of_the_genesis_record_is_waited_out` failed before the fix, and the tester's script passes.

**The same kind.** A new leader that cannot read back to its last lattice waits too. `a_tip_that_cannot_be_read_is_worth_waiting_for`, in `ledger/tests/archive.rs`, fails without that.
No real node has shown it, since those blocks must first have outgrown their memory.
