# Old repeats got `undated` just after the upgrade from 0.4.0

**Found by** the independent recorder, in an upgrade under load. In the nodes' first 2 s, 17 repeats got error 4 for payments that they had known of for up to 25 s.

**Cause.** 0.4.0's `settled` file has a block's number and hash. [The fix for rejoined nodes](P-undated-after-a-rejoin.md) added a second line, and a later tidying kept only that. So 0.4.0's file passed for another chain's.

**Fix.** A node reads 0.4.0's form too. It has that block after an upgrade, so it can check the hash. Leaving it was the other option, since the promise excuses a node's first 2 s. But every client resends after a full stop, and all nodes are then in those 2 s together.

**Test.** `a_repeat_gets_its_original_answer_from_a_node_that_has_just_restarted` now also starts on such a file, and failed before.
