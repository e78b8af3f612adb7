# A deposed leader's uncommitted end was put under a store that had lost its log

Status: fixed

**Found by** the core tester, in two ways. After a forced start the node served wrong balances. In a cluster that had grown it took no force: the node heard only the founders, took the best of their logs, and all nine stayed down, blaming a sound node.

**Cause.** A store was matched with a log by index alone, and the members to wait for came from the node's own settings.

**Fix.** [The best log names the members](H6-lost-log-waits-for-a-removed-node.md), and the ledger refuses a log that is not its store's. The node then counts as an empty disk, believes only its commit mark, and fetches the rest again: from a donor's
committed entries, or from the best log once every member answers. If that holds the same entry, the store is of another history. The node then waits with an alarm and keeps it, since it may be the last copy.

**Tests.** In `crates/cli/tests/recovery/`: `a_lost_log_waits_for_members_that_only_the_best_log_names`, `an_old_log_whose_dead_end_reaches_the_store_is_copied_again` and `a_store_that_holds_blocks_which_were_given_up_waits_with_an_alarm`. All fail on 0.3.0. Both of the tester's scripts exit 0.

**Cost.** None.
