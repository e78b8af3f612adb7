# T: the client tests of late repeats raced a follower
Status: partly fixed

**Found** by reading the tests for the races that they must win, and then shown by pausing one node after another for up to 0.6 s. 2 of 36 runs failed with `undated`. It never showed without the pauses.

**Cause.** Three tests in `tests/clients/retries.test.mjs` repeated a payment 2.2 s after one follower had answered it, and one in `reports.test.mjs` after 2.1 s. They expected success from another follower.
But each node counts its 2 s from when it learnt of the commit, so one that was 0.1 or 0.2 s late rightly says `duplicate`. And one that is held up just then rightly says `undated`.

**Fix**, in the tests (`support/repeats.mjs`). The same 2.1 or 2.2 s now begin once every node has the receipt. Any answer but success still fails them.

**Undone.** The first version also sent the repeat again after `undated`, up to three times, and so passed 48 of 48 runs under the pauses. A review called that weaker, as it was in [T2](T2-judge-excused-undated.md).
So a node that stands still for 0.2 s just as the repeat comes still fails these tests, as in 2 of 60 runs under the pauses. That is [P9](P9-repeats-get-neither-answer.md). Without the pauses they have never failed.

**Cost.** None.
