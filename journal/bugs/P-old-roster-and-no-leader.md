# From an old roster, `remove-node` removed the wrong machine, and other commands found no leader
Status: fixed

**Found by** reading, from leads of the operator's testers.

- Two copies of `operator/` had made a folder for one id. `remove-node`, meant for the loser and begun while no node led, removed the member that had won, and exited 0.
- `backup`, `move-leader` and `status` said that no node leads, if the roster did not list the leader. `backup` then advised `--incomplete`.
- `restart` stopped with an error at a newcomer that had been made but not started.

**Cause.** The roster followed the log only if a leader was there at the first look. A survey asked only the listed nodes. `restart` took every listed node for a member.

**Fix.** Removal and the commands that must reach every member wait for a leader, and then follow the log. A survey with no leader also asks the members that followers name. `restart` passes over newcomers, and says so.

**A fix that fell short.** The survey first asked only ids that the roster lacked, so it missed a leader whose id the roster gave to the loser. The tester of the operator's fixes found that; `a_roster_whose_newcomer_has_lost_its_id_finds_the_winner_leading` shows it.

**Tests.** `giving_up_a_newcomer_while_no_node_leads_does_not_remove_that_member`, `an_old_roster_finds_a_leader_that_it_does_not_list` and `a_restart_passes_over_a_newcomer_that_has_not_joined`, in `crates/cli/tests/members.rs`. Each failed without the fix.

**Cost.** A removal surveys the cluster once more.
