# An emptied node copies a removed node's chain
Status: fixed

**Found by** the recovery tester, a model. Lost members had been dismissed, and went on running. Emptied nodes copied their given-up chain, and ended. In a cold start the cluster stayed down.

**Cause.** A removed node went on giving copies, and an emptied node's settings still named it.

**Fix.** It gives none. Nor does a member that has heard of a forced start which its log lacks, until it has a leader.

**Test.** `a_dismissed_member_gives_an_emptied_node_no_copy`.

**Cost.** None.
