# `resume` called a node silent that was just starting
Status: fixed

**Found by** CI, in `a_start_from_the_archives_keeps_orders_that_came_after_earlier_forced_starts`. All five nodes had just been started, and `resume --lost 0` failed at once with "the nodes [0] are silent", and advised `--lost-are-stopped` for a node that ran. Nothing was lost.

**Cause.** One look decided. A named node counts as stopped if its port refused the connection and is vacant, and those are seen one after the other. A node that binds its port in between is neither stopped nor answering. Nor is one that takes over 2 s to answer, or that hangs up as it restarts. That refusal was final, unlike the one for a member that is not named. `backup --node` judged its node by one look too.

**Fix.** `resume` gives no order while it is in doubt, looks again for its 15 s, and refuses only if the last look still leaves doubt. `backup --node` waits as long for a node that is silent or recovering. `accept-loss` still refuses after one look: it gives nothing up, and can be run again.

**Wrong guess.** That node 0 had restarted itself to copy from an archive. The lines that suggested it were from the test's two earlier commands. The order's `lost: [4, 4]` is the test's own `--lost 4,4`, and nodes only ask whether that list has an id.

**Tests.** Both in `crates/cli/tests/recovery/absences.rs`. They hold the node with a signal, since the moment of its bind cannot be chosen.

**Cost.** Those refusals come after 15 s, and not at once.
