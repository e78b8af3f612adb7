# S4: the gauges of room missed the log's volume and the archive's

Status: fixed

**Found by** the tester of outside assumptions. With `data/log/` on a volume that was 98% full, the gauges showed 24% free, so no alert could fire.

**Cause.** They were of `data/` alone.

**Fix.** They are of the fullest volume under the data folders. A label for each volume would say more, but would change every query that reads them today.
The archive has gauges and an alert of its own, since a full archive stops no payment. They are read on the thread that may hang there.

**Tests.** `the_gauges_of_room_are_of_the_fuller_volume` and `an_archive_shows_its_room_and_says_how_to_make_it_writable`.
