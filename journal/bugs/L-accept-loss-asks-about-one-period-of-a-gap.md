# `accept-loss` asked the holders about only the last period of a gap
Status: fixed

**Found by** the archive tester. An unused archive held the first 18 periods of a gap. `accept-loss --period` gave them up with no `--unused-are-lost`, and copying them in afterwards did not bring them back.

**Cause.** The stake was one period, and for a gap the command passed the last. A replica's annex was judged by the same number. The tester also read that no holder was asked at all if the gap's first period was already marked as lost.

**Fix.** The stake is a range, which `gap::at_stake` takes from the members' answers. The holders are skipped only if there is no gap and the period is lost already, so that nothing is given up.

**Tests.** `a_holder_of_any_part_of_a_gap_is_asked_for`, in `crates/admin/src/holders/tests.rs`, and `a_whole_gap_is_at_stake_even_if_its_first_period_is_lost_already`, in `crates/cli/src/operate/gap.rs`.

**Cost.** None.
