# H10: `remove-node` and `restart` counted nearly full disks and wrong clocks as able
Status: fixed

Found by the tester of the known issues, and for clocks by the recovery tester. With 32 KiB free on two of five nodes, or wrong clocks on four of
nine, the command took a sound node away, and payments stopped.

**Cause.** `can_spare` asked only who stores one blank entry.

**Fix.** Members already tell each other whether they have the time and room, for the choice of an heir. A majority that stores the entry must now
also have whatever the spared node has of those two. A volume has room with 1 GiB or a twentieth of it free. The rule is relative so that a weak
node can always be removed, and a cluster that is short of room everywhere can be restarted with an archive.

**Tests.** `no_node_is_taken_away_from_members_that_are_nearly_full` in `operator/strength.rs` and
`no_node_is_taken_away_from_members_with_wrong_clocks` in `clocks.rs` failed on 0.3.0. Both scripts and their controls exit 0.

**Cost.** Each check waits 0.6 s for fresh word from the members, so a rolling restart of nine takes 6 s longer.
