# A test needed thinning to keep up with its payments
Status: fixed

**Found by** a full run of CI, where `an_annex_of_more_periods_than_a_search_asks_…` said "the checkpoints never pass". It failed again in the first run by itself.

**Cause.** The test fills periods until 68 are thin, and gave up at 200. It fills about four a second, and the nodes thin one or two, a job for each. In the failed repeat the checkpoints had long passed, and thinning had advanced steadily from 8 to 54. So the bound timed a race that nothing promises. [Redoing a job at each checkpoint](H-thinning-stops-at-an-old-limit.md) is not the cause: the nodes thinned 1.42 periods a second with that fix and 1.55 without, in one run each, and both failed.

**Wrong guess.** That the older checkpoint only just passes by period 200. The metrics show one every ten periods.

**A fix that its check rejected.** Every caller filled up to 200 periods, and then waited. That loosened three other tests, and would have passed with no progress during payments.

**Fix.** Only this test changes. 32 periods must be thin during payments, across several checkpoints. It still fills no more than 200, and the rest must then follow with no further payment. A second checker accepted this.

**Cost.** None to the product.

## The strict test again

**Cause.** A period takes two jobs, and each waited for a tick of 100 ms to begin, and for another to be reported.

**Fix.** A job's end now wakes the thread that reports it, and a lane that has just moved is looked at every 5 ms. The test is as it was before the easing.

**Runs,** on four cores. By itself, the test failed on the earlier program and passed on this one, once each. Beside other tests it passed twice on this one, and once on the earlier, whose payments were slowed too.
