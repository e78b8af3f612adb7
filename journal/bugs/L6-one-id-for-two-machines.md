# L6: a node id went to two machines
Status: fixed

Found by the operator's tester and the tester of the known issues. After two `replace-node` at once, with an older `operator/`, or after a power
cut, `add-node` gave out an id that a member had. Two machines shared one vote, a split made two leaders, and 10 of 20 receipts were lost.

**Cause.** The next id came from `cluster.toml` alone, which each command read at its start and saved whole at its end, without a lock or a sync of
its folder. The leader took a second `AddMember` for a repeat of the first. Peers accepted any certificate for an id, and dialled whatever address it advertised.

**Fix.** The log names the one certificate that holds an added member's id, and the links refuse every other: [who-holds-an-id](../who-holds-an-id.md).
The roster is changed under a lock, on what the file holds then, and each command first brings it up to date from the log. A command whose newcomer
has lost its id says so, and the next run makes a new folder. The sync came with [L12](L12-power-cut-after-deploying.md).

A first version had that command tell the loser to retire. That was dropped: it is permanent, and a follower's list of members may hold an entry that never commits.

The tester of this fix found two holes, each now with a test that failed before. `remove-node`, meant for a newcomer that had lost its id, removed the member that had won it: the roster now
keeps a newcomer's key, and every command stops when the log has another. And a folder that 0.4.0 made, but a cluster of 0.3.0 added without its key, was refused after the upgrade, so no cold
start ended: these commands now refuse such a cluster. They cannot tell while it is down, so the changelog says so too.

**Tests.** `crates/cli/tests/members.rs`: `replacements_that_run_at_once_are_both_kept`, `an_old_roster_follows_the_log` and
`of_two_folders_for_one_id_only_the_first_to_join_is_heard` failed without the fix. The three scripts and their controls exit 0.

**Cost.** A list of members may hold [keys](../../docs/formats/log.md), which 0.3.0 cannot read. Each of these commands asks every node once more.
