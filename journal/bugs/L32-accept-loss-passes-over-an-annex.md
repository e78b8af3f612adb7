# L32: `accept-loss` gave up what a standby had in its annex

Status: fixed

**Found by** the upgrade tester. The command never named a running standby, which then gave errors for all 400 old payments.

**Cause.** A replica counted as a holder only if its log began before every member's. Its report said nothing of its annex.

**Fix.** The report says how far the annex reaches, and that counts.

**Test.** One case of `history_is_not_given_up_while_a_node_or_an_archive_may_have_it`.

**Cost.** None.
