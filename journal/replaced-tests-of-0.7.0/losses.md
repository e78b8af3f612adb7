# Replaced tests of archives, holes and old disks

A review of 0.6.0 found tests that had been eased, and expected failures that could not show their fix. Another model checked these changes.

| Test | Was | Is |
|---|---|---|
| `an_annex_of_more_periods_than_a_search_asks_…` | 32 periods had to be thinned during payments, and the rest could follow | As before the easing, line for line: 68, before there are 200. The nodes were changed instead: [its file](../bugs/T-thinning-races-the-tests-payments.md) |
| Those of `rejoin/holes.rs`, and `a_forced_start_passes_an_old_entry_…` | The test saved a stopped node's store by a library call | The running node saves it, for a `backup`. No file is touched but the one that gets the hole |
| `an_archive_that_has_gone_back_by_over_a_thousand_periods_goes_on` | It would have passed with the bound raised by one | It needs ten years' gap too, the right periods bridged, and a state that stays small. Still expected to fail |
| `a_search_of_over_64_old_periods_…` | One trigger, cited for three | One test for each: summaries that are gone, a damaged shard, and none made yet. Still expected to fail |
| `old_disks_wait_for_an_unknown_replica_that_is_paused` | It needed the members to start, and to show a payment that only a paused replica had | Deleted. That is [a limit](../bugs/L31-unknown-replica-is-slow-to-call.md): no surviving byte names the replica. Its twins with a running replica stay |
| The check of `crates/archive/tests/archive/world.rs` that a period was there when it was confirmed | It wanted the full objects, so no test could fill an archive after thinning | A period that the log has as thinned may be there thin. Seals must still match |
