# Thirty-two tests at once can come near the machine's limits
Status: fixed

**Found by** tests that failed on a shared machine, when `fs.aio-max-nr` ran out. Tests that run alone have not been seen to fail so.

**Cause.** A node has about 68 threads, and 12 more for each peer, so a cluster of five has 580 and one of twelve 2,400. If all the large clusters of `recovery/` were up at once among 32 tests,
they would have about 32,000. `kernel.pid_max` is 32,768 by default on 32 cores. Each node also takes at least 128 of the 65,536 in `fs.aio-max-nr`.

**Fix.** `scripts/test` runs at most 16 tests at once, unless `RUST_TEST_THREADS` is set. That sum is then about 22,000.
