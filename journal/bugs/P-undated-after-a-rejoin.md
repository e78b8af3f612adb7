# A node that had rejoined called late repeats `undated`
Status: fixed

**Found** by [the last independent check](../last-check-of-0.5.0.md), and by `no_client_sees_a_leaders_wrong_store`. There were two faults.

**The node's.** It believes its `settled` note only if the noted block has that hash. Since a rejoin serves before it has copied its history, that block may be missing, and the note was dropped.
The note now also ties its number to the cluster and its last restore or forced start, which any log's shape has. Believing the number alone was rejected: after a restore, it could give a second success.
The test is `a_repeat_gets_its_original_answer_from_a_node_that_rejoined_past_its_note`.

**The fault run's.** Its judge allows `undated` in a node's first 2 s, so the first fault alone cannot fail it. But nodes' logs were read only until the last fault had ended, while clients go on for seconds more.
A node with a wrong store restarts by itself, about then, and such a start was missing from the record. Logs are now read until the clients have stopped. No limit, seed or rule of the judge changed.
The failed run's record was not kept, so this cause is inferred from its times and from three runs with its seed.
