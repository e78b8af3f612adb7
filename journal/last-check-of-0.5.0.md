# The fault check, repeated after the last fixes of 0.5.0

The checker is a model that wrote none of the code. It used a release build of 50888347 on a busy machine, and ran everything once.

## A later member that stood for election was still silent

[Followers that joined now poll while they hear no leader](bugs/muster-outruns-a-silent-member.md). By reading, that cannot disturb a sound cluster:
heartbeats come twice as often as the poll falls due, a poll moves no term, and a follower takes from an answer only a commit that its log has.
A removed node is dismissed as before, only sooner.

But a candidate sent no poll, and it stays a candidate for as long as its disk has not stored the term. In the simulation, the leader was killed, a later member stood,
and all five founders restarted on disks from before it joined. These seeds lost a committed entry:

| Case | 50888347 | If candidates poll too |
|---|---|---|
| The only later member's disk hangs | 10 of 10 | 0 |
| Its disk is sound, and the founders stop 0 to 29 ms after the leader | 3 of 30 | 0 |
| Its disk hangs, and a second later member runs | 0 of 10 | 0 |
| The first fix's story, with no idle spares | 0 of 20 | 0 |

**A wrong turn.** The first probe lost nothing, because the stories' idle spare nodes hold a log and poll in the member's place.

## Real nodes

| Run | Result |
|---|---|
| The upgrade from 0.4.0 and the way back, after a clean stop, and after a kill under load | Both pass |
| [Faults of trimming nodes, hasty trimming, and faults of archives](history-under-faults.md) | No violation in any of the three |
| The recorder on nine nodes, seed 8, with late volumes, old and empty disks, blackouts, restarts and changes of members | Nothing lost of 207,309 successes. **28 of 9,376 late repeats did not get the original answer** |
| 144 reproductions of earlier bugs | 132 exit 0. The other 12 stop before their verdict |

The repeats that the recorder printed got `undated` within a second of a rejoin, for blocks that the node had known for 20 s. Only `data/` had been emptied, so its `settled` file was there.
`no_client_sees_a_leaders_wrong_store` failed with the same symptom.

The node checks that file against its block's hash once, as it begins to serve, and a node that has rejoined then has only the last 256 blocks. A first probe missed this, since a log of up to 16 MiB is copied whole.
With a longer log, a repeat every 10 ms got `undated` 105 times in each of two rejoins whose note was 400 blocks old. It got none with a recent note, or with `data/` kept.

In each of the 12 the script is out of date. All 13 adapted runs exit 0.

| Script | Why it stops | Adapted | The project's own test |
|---|---|---|---|
| `backup-bad-record-blocks-every-restore` | It names the old backup's files | Damages a block in the tail | `a_run_that_fails_or_is_killed_as_it_repairs_leaves_the_blocks_before_the_damage` |
| `backup-with-flipped-bit-verifies-and-restores-short` | The same | The same | `damage_is_reported_and_the_next_run_repairs_it`. **Narrower:** it asks `verify` and `replay` of the damaged tail, and not `restore` |
| `clear-halt-ignores-node-at-another-block`, `five-damaged-alarm-files`, `halt-during-backup-is-restored-as-sound` | They need a halt | [As before](replaced-tests.md) | Named there, and `a_wrong_block_that_no_audit_noted_is_not_restored` |
| `more-damage-hides-a-lost-last-write`, in four modes | It expects one entry for a block | Allows for the pass | `no_further_damage_hides_a_lost_last_write`. It has more kinds of damage, **but only one log, and no cluster** |
| `shaped-payment-keeps-node-down` | The same | The same | `a_node_that_loses_the_header_around_it_comes_back` |
| `lost-log-waits-for-a-removed-node` | Its backup no longer makes a donor offer a checkpoint | A rejoin does that | `a_lost_log_does_not_wait_for_a_removed_node` |
| `memory-check-passes-too-large-a-cache` | It speaks 0.4.0's trial, and exits 1 on its own exception | None | [A real `restart`](bugs/H-cache-larger-than-memory.md) |
