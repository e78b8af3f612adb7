# Old repeats got `undated` after the upgrade from 0.4.0, and after a forced start

**Found by** the independent recorder. In the first 2 s after an upgrade under load, 17 repeats got error 4 for payments that their nodes had known of for up to 25 s. Nine more did on nodes that returned after a forced start.

**Cause.** The `settled` file had a block's hash, and [a second line](P-undated-after-a-rejoin.md) that ties it to the cluster's last forced start or restore. A tidying kept only the second, and no test needed the first.
So 0.4.0's file, and one from before a forced start, passed for another chain's.

**Fix.** The tidying is undone. The hash decides where the node has that block, and the tie where it has not.

**Wrong turns.** The first fix read 0.4.0's form as a special case, and missed the forced start. The first test of that passed without a fix, because it asked a node that took part in the start. It takes one that was named as lost.

**Test.** `a_repeat_gets_its_original_answer_from_a_node_that_has_just_restarted` has both cases, and each failed before.
