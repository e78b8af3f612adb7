# L24: leaving an archive lost what the other one lacked

Status: fixed

**Found by** the author of the roll call, by reasoning. It was then reproduced. The upgrade tester found that the alarms also ended while a new archive lacked 36 periods, and so lost 612 of 1,536 payments.

**How it showed.** One of two archives had a rotten object. The other was taken out of `upkeep.archive`, and no node had an alarm, so it was deleted with the only sound copy. `remove-node` did the same with a member's own volume.

**Cause.** The roll finds a missing object within a round, and the scrub a rotten one within a pass. Nothing made a change wait for either. Only a node's own former volumes were kept until what remained had been read.

**Fix.**
- A member notes its shared archives too. One that it no longer names keeps `archive-moving` until history is safe without it, and one present archive has been read through. It is read for whatever they lack. So a change from shared archives to volumes needs no step by hand either.
- `archive-behind` stays while an archive lacks any block that the node has dropped.
- `remove-node` has the other members go round their volumes, and waits until one has seen every period.
- With no archive, `archive-moving` stayed for good after `accept-loss --through`. It now ends.

The tester of fixes found that a forced start ignored an archive that was being left, and so gave up 262 of 442 archived receipts. The manual's new steps had made that likely. Starts now read it like a former volume, as `a_forced_start_keeps_what_a_shared_archive_holds_that_is_being_left` shows.

| Rejected by reasoning | Why |
|---|---|
| Note them in `archive-folders` | After going back, 0.5.0 would take the present archive for a former volume |
| Always reach the former archive | It may have been left because it hangs, which would hold up restarts |
| Let each node read only a share | A change of members would leave a share unread |

**Not covered.** An operator who empties an archive in place destroys it before any node can object, so the manual no longer offers that. `remove-node` looks for names, not bytes: rot in the same object of every other volume is not seen. Nor can nodes of 0.5.0 be asked.

**Tests.** Both in `crates/cli/tests/old_history/`, `a_new_archive_has_an_alarm_until_…`, and `a_node_is_not_removed_while_only_its_volume_has_an_object`. Each fails on the earlier program.

**Cost.** Each member reads one whole archive after any is left: months for a year at full load, at the default rate, and a bucket may charge for it. A removal waits a quarter of an hour at that size. `accept-loss --through` needs `--unused-are-lost` while a former archive is out of reach. Unsetting `upkeep.archive` now copies history back into the log.

Another model checked the test of a cluster with no archive, which now needs that flag.
