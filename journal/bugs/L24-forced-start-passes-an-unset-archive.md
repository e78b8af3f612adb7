# L24: a forced start passed over an archive that was unset at the upgrade's own restart
Status: fixed for survivors that have opened their data

**Found by** reading [the fix for that archive's alarm](L24-archive-left-at-the-upgrade.md), and then shown on real nodes. `resume --lost` succeeded unasked, though only the archives had the later blocks.

**Cause.** Such an archive is noted by its id alone, and a forced start asked only those that have a place. Nor was it noted at all unless the store's last save knew of a period. A store is saved every 16,384 entries, so a young or quiet cluster had no note.

**Fix.** A node refuses to say where its archives end while it knows the id of one that it has not read. The way on is to name it again, or `--lost-archive`. Ids are noted whether or not there are periods. A node that names no archive, and whose saved state knows none, reads them from its log only when a start is forced, so its other starts are no slower.

A first fix took a node that had applied no entry for a restored cluster's, and read nothing. The second test failed once in eight runs for that. In 32 later runs all three survivors were in that state four times, and all passed.

**Tests.** The first two in `crates/cli/tests/rejoin/unread.rs`. On the earlier program `resume` succeeds in both.

**Limit.** The ids come from a node's data. If no survivor has opened any since the upgrade, by the time that `resume` first asks it, nothing shows that archive.

**Cost.** After an upgrade, an archive that has never answered since takes a second number in `--lost-archive`.
