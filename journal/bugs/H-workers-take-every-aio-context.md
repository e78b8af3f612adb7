# Busy nodes took every aio context, so nothing else on the machine could start
Status: fixed

Once all tests ran from one queue, three of 1,380 failed within a second of each other: `verify` and `backup` could not set up asynchronous reads.

**Cause.** Each worker that reads takes 256 of `fs.aio-max-nr`, which is 65,536 for the whole machine. On 32 cores a loaded follower had 13 contexts and a leader 27, so nine nodes took 34,000. A worker that gets none shares the disk's own thread, and loses only speed. But a new process needs one context, and fails without it. An operator's `backup` on a crowded host would have failed in the same way.

**Fix.** Workers take no new context once three quarters are in use.

**Rejected.** Raising the limit in the test script changes a setting of the user's machine, and leaves the fault in the product. Fewer tests at once does the same, and is slower.

**Test.** None of its own, since it would have to exhaust a limit that the other tests share. The whole queue exercises it.
