# H25: with one archive no node trimmed, and nothing said so
Status: the silence and the manual are fixed. Such nodes still do not trim, by design

**Found by** the tester who followed the manual as a new user. The other cases came from reading.

**Cause.** A period is safe in two archives, or in one that is declared durable. The manual asked for that setting only with a folder.

**Fix.** The manual asks for it. A node raises `archive-unshared` once its log outgrows `upkeep.archive_after`, and names both ways on.

The first alarm ended once the cluster had any safe period. So a node that listed one of two archives stopped trimming in silence, as did one that alone called its archive durable. It now goes by what the node itself counts on.

| Rejected | Why |
|---|---|
| Count any bucket as durable | An upgrade would delete every node's copy of history, for a server that may have one disk |
| Refuse such settings | Nodes that run with them could not be upgraded one at a time |

**Tests.** `one_bucket_is_no_volume_and_a_node_says_why_it_cannot_trim` and `a_node_that_lists_one_of_two_archives_says_why_it_cannot_trim`.

**Cost.** None.
