# A member that had lost its list of replicas led a second chain
Status: fixed

**Found by** the tester who records clients' requests, a model. One lost member's machine was rebuilt around `data/`, and so lacked the file `replicas`. It led, though no replica answered, and the five gave 27 receipts.

**Cause.** An absent file meant that there never were replicas, and only the list of the node that would lead counted.

**Fix.** Until it has caught up, a member takes the lists of all the others too, less the ids that its log has used. One that has no `remembered` file also reads the replicas from its store and its log.

**Weighed.** Letting each voter heed its own list. One that had missed a replica's removal would then keep the cluster down.

**Tests.** `members_that_have_lost_their_lists_still_wait_for_silent_replicas`, and for that trap `a_member_that_missed_a_replicas_removal_holds_up_no_cold_start`.

**Cost.** One call to each member in a cold start.
