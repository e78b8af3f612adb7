# T1: the test of a duplicate across a restart accepted a second success

Status: fixed

**Found by** a review of the commits that changed tests.

**Cause.** The test excused a success if the new run had been slow. That was a real fault, which a later commit fixed without taking the excuse out.

**Fix.** `a_duplicate_that_waits_out_a_restart_does_not_succeed`, now in `cli/tests/repeats.rs`, accepts only error 4 with the hash. It makes sure that the repeat reached the socket within the 2 s.
And it restarts the node a second time with a pipe in place of its `settled` file, which holds the new run for over 2 s between learning of the block and reading the call.

Two earlier versions paused the node's peers instead, and passed with the old fault put back. Most likely a run learns of no block until its peers answer.
With the fault put back (`UNATTENDED` at zero) this one fails. The system needed no change.
