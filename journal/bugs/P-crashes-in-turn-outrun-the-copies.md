# Crashes in turn outran the copying of filters
Status: fixed

**Found by** the tester of [shared filters](../shared-filters.md). With 12,000 filters on a crowded machine, five nodes were killed in turn, each 10 s after all passed `/health`. 13% of the filters ended. With 1 s it was 94%.

**Cause.** Each filter is spread by itself, in three or four rounds, and one that timed out rested for 30 s. A node passed `/health` long before it had them all, so nobody could wait for that.

**Fix.** A member that has started asks the others whether they have done their part of the spreading, and fails `/health` until they have. A spread that gets no answer is tried again at once, up to four times after a change of the live members.
It fails only while a majority has its copies, and for 5 minutes at most. Otherwise a restart of the whole cluster would leave no node to take payments.

The tester's script then ended no filter, with pauses of 10, 3 and 1 s.

**Tests:** `a_member_that_has_crashed_is_healthy_only_once_it_has_its_copies`, which failed first, and `members_that_lack_their_copies_are_healthy_while_no_majority_has_its_own`.

**Cost.** In a cluster with filters, a node that has started gets clients later: by about half a second with few, and several seconds with 12,000.
Crashes that come before the last node is healthy again still add up, as the manual says.
