# After a forced start from a volume, the checks stayed at block 0
Status: fixed, before any release

**Found by** the new test of [a former volume](L-forced-start-ignores-a-former-volume.md), in two runs of four. Payments went on, but no node trimmed, and all raised `audit-behind`.

**Cause.** A position whose block has been dropped gives way to the archives' last block. But the kept members had stopped within 10 s of the genesis, so their files named block 0, which can always be read. The leader then waited for block 1 for ever.
One try with shared archives did not show it.

**Fix.** A position also gives way if the block after it cannot be read.

**Test.** `a_forced_start_keeps_what_a_former_volume_holds_and_waits_while_that_is_away`, which now always gives those members such a file.
