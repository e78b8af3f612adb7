# `replace-node` drops an old node that is restarting
Status: fixed

**Found by** the tester of L32's fix, a model, by reading. A table of reports then showed it.

**Cause.** While the old node was silent, the check went only by the alarm `history-incomplete`. A node that lacks what only one of two archives holds has that alarm only while some running peer has more. So the last log with those blocks was removed during its own restart.

**Fix.** A node counts as whole there only if it also reports that it lacks nothing which the archives do not keep safely.

**Test.** `a_node_that_is_restarting_is_not_replaced_while_it_may_have_what_most_others_lack`.

**Cost.** While an archive is away and most nodes have trimmed, replacing a dead node waits. It names `remove-node --lost`.
