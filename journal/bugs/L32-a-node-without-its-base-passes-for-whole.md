# L32: a node that had lost its base passed for whole
Status: fixed

**Found by** the tester who followed others' leads, from the known issues. `status` passed for over 25 s while the node lacked old blocks.

**Cause.** Without `log/base`, all earlier entries count as one missing segment. That is repaired with no alarm, and `history-incomplete` went only by the base.

**Fix.** The alarm also stands while the log's first segment lacks its footer and no archive holds it, from before the node serves. It also stands until the node's first search of its peers has ended, if the archives are not safe as far as its base.

My first fix asked whether the file was missing, and failed: the repair makes it at once.

**Test.** `a_node_that_loses_its_base_while_it_copies_history_says_what_it_lacks`.

**Cost.** None.
