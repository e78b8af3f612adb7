# T: the client tests of late repeats raced a follower
Status: fixed

**Found** by reading the tests for the races that they must win, and then shown by pausing one node after another for up to 0.6 s. 2 of 36 runs failed with `undated`. It never showed without the pauses.

**Cause.** Three tests in `tests/clients/retries.test.mjs` repeated a payment 2.2 s after one follower had answered it, and one in `reports.test.mjs` after 2.1 s. They expected success from another follower.
But each node counts its 2 s from when it learnt of the commit, so one that was 0.1 or 0.2 s late rightly says `duplicate`. And one that is held up just then rightly says `undated`.

**Fix**, in the tests (`support/repeats.mjs`). The same 2.1 or 2.2 s now begin once every node has the receipt, and `duplicate` still fails at once. After `undated` the repeat is sent again, three times at most, 0.2 s apart.
None of 48 runs failed under the same pauses.

**Cost.** These tests would no longer notice 0.6 s more of `undated`. The tests in `crates/rpc/src/server/arrival.rs` check how a repeat is dated.
