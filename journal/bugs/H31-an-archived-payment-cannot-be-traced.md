# H31: a payment in a busy archived block could not be traced
Status: fixed

**Found by** the tester of reads. The trace of a block's 80th payment timed out, with a bucket that answers in 30 ms.

**Cause.** The threads that gather a block's state had no leave to wait for the archive. Their reads failed at once, so the replay read each key in turn.

**Fix.** They get their job's leave.

**Test.** `prefetching_threads_may_read_the_archive_if_their_job_may`.

**Cost.** A trace may use all of the archive's 16 requests at once.
