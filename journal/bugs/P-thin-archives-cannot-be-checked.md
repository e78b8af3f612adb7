# Dropped write sets ended the checks of an archive, and thinning could stick
Status: fixed, never released

**Found** by following the manual's drills after `drop-write-sets`, with one of two archives put back to a copy from before it. No answer was wrong, and nothing was lost.

| Fault | Cause | Fix |
|---|---|---|
| Plain `verify` and `replay` failed, with advice about restoring | They began at block 1 | They go on to the next checkpoint when they meet a thin period. Looking only at period 0 would not do, since a restored cluster leaves its inherited periods whole |
| `restore --to-block` advised `--to-block 0` | A thin period passed for the end of a damaged log | It lists the checkpoints |
| `archive-failing` never ended, and nothing more was thinned | Each job first reads the last period's thin objects, to delete the whole ones. The scrub does not miss a thin object while the whole one is there | That whole object stays. Making the thin one again would have let one node both write it and delete its source |

`thinning_passes_a_period_that_was_put_back_and_a_thin_archive_can_be_checked` has all three.
