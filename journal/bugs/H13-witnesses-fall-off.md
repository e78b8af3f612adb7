# H13: witnesses fell off as the store's runs piled up
Status: fixed

**Found by** the stress tester, a model. The journal had admitted that a burst does not hold past a minute.

**How it showed.** Under a steady 600 calls a second, each with 60 cold reads and 15 writes, the leader's own reads rose from 1 to 33 a call in 100 s.

**Cause.** A witness takes one read from each run that has some of its bucket. Merges went by size and by what a *key* costs, which filters keep at one read. So a
witness grew dearer with the chain's age, until the follower's disk was 70% busy and it withheld them.

**Fix.** Reads pay for merges, as in LevelDB (`store/src/crowding.rs`). While the disk is at least half busy, one bucket in 64 charges each run that it is in, but the newest.
A stretch of runs is merged once its charges pass four reads for each page that the merge rewrites. So those merges do at most a quarter as many page writes as the reads that caused them, and a
node with an idler disk makes none. A fixed bound on the runs was the other choice, but every node would pay for it at every load.

The first try never rewrote an oldest run that nodes share by hard links. The leader's reads then levelled off at 11 a call, with two runs to read for most buckets, and the script still failed.
It now follows the rule that filters already use, and waits only until newer runs are a quarter of the oldest.

**Test.** `a_busy_disk_merges_the_runs_that_witnesses_pay_for_and_an_idle_one_does_not` failed before the fix. `witnesses_fall_off_as_runs_pile_up` and its control exit 0. In its last 10 s nothing was withheld, the leader made 0.2 reads
a call, and the follower's disk did 47,000 operations a second. That is one run, on a busy machine.

**Cost.** This is on a payment's path: a test for each bucket, and more merging on a follower whose disk is half busy. The oldest run may be rewritten sooner, which needs
[room for a second copy](../../docs/formats/store.md#sizes) of the genesis state. A burst on a large state has not been timed with it. There the largest merge takes minutes, and witnesses may be withheld until it has been paid for and done.
