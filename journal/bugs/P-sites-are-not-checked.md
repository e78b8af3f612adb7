# `replace-node` checks no site, and two commands both pass that check

- **Found by** reading, and listed in 0.5.0's known issues.
- **Cause:** Only the command checked, before it acted. And with the newcomer counted, the old node's removal seems to add no risk.
- **Fix:** `replace-node` compares the sites before and after, before it makes anything. `restart` and `remove-node` send the members that they found working. The leader checks again while it holds the turn for orders, and a restarting node once it has applied its leave.
- **Rejected:** A check in `Leaves::take`. That would change what a command does at version 5, and could not tell `--ignore-sites`.
- **Test:** `a_replacement_that_would_make_a_site_critical_is_refused`; `the_later_of_two_restarts_or_removals_counts_the_earlier`.
- **Cost:** Where every member counts, as with 2, 2, 1, a replacement on another host needs `--site`.
