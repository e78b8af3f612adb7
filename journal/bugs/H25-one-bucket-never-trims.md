# H25: with one bucket no node trimmed, and nothing said so
Status: the silence and the manual are fixed. Such nodes still do not trim

**Found by** the tester who followed the manual as a new user.

**Cause.** A period is safe in two archives, or in one that is declared durable. The manual asked for that setting only with a folder.

**Fix.** The manual asks for it. A node raises `archive-unshared` once its log outgrows `upkeep.archive_after`, and names both ways on.

**Rejected.** Counting any bucket as durable. An upgrade would then delete every node's copy of history, for a server that may have one disk.

**Test.** `one_bucket_is_no_volume_and_a_node_says_why_it_cannot_trim`.

**Cost.** None.
