# H31: a feed of 1,000 accounts never resumed from a sound archive
Status: fixed

**Found by** the reads tester. With a bucket that answered in 30 ms, every such subscription was closed after 7 s with no event. At 50 ms, pages failed too.

**Cause.** One step looks up all 2,000 tags, and a step that passed its job's time gave nothing. A subscription also dropped what it had found when it met an error.

**Fix.** A subscription's step may take a minute, and it keeps up to 512 of that step's blocks, and those found before an error. In any job, a step for 256 tags or more gets half the time. If that is too little, the job reads blocks in turn, so its cursor moves.

**Test.** `a_wide_step_that_runs_out_leaves_its_job_time_to_read_blocks` covers the sharing of time, and came with it. Only the tester's script has a slow bucket with enough tags to show the bug itself.

**Cost.** Such a page may be short or empty, where a slightly longer step would have filled it. That scan was [too slow to catch up](H31-wide-poll-reads-every-block.md), and so was [a subscription](H31-feed-reads-one-archived-block-at-a-time.md).
