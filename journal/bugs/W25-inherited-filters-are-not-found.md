# W25: filters that a removed node passed on could still be lost
Status: fixed

**Found by** the tester of the heirs' fix. A node that had just started called a live inherited filter `not found`, after 4 of 25 starts. And all filters went to one heir, which dropped 3,616 of 10,000 for want of room.

**Cause.** A node learnt of heirs only from their announcements, and took an empty list for "no heir". An heir said that it had taken filters for which it had no room.

**Fix.** There are no heirs: [the members share each filter](../shared-filters.md). `not found` needs the word of a majority, and copies have a room of their own.

**Tests.** `a_filter_outlasts_the_removal_of_most_of_its_holders_while_they_are_down`, and the end of `filters_give_each_change_once_while_their_node_and_others_are_removed`, which no longer lets a restarted node try again.
