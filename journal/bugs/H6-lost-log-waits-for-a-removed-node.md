# H6: a node that had lost its log waited for a removed node

Status: fixed

**Found by** the consensus tester. After a power cut, a node with a store but no log said that a node removed long before did not answer, and the cluster waited for it.

**Cause.** It must hear every member before it takes the best log's entries as committed, and it took the members from its own part of the log, or from its settings.

**Fix.** Each peer now sends its log's last two lists of members, and those of the best log decide. The earlier list counts since the last change may not have committed, as in a muster. A forced start's
mending uses the same list.

**Test.** `a_lost_log_does_not_wait_for_a_removed_node`, in `crates/cli/tests/recovery/waits.rs`, which fails on 0.3.0. The script exits 0.

**Cost.** One more request in the peer protocol.
