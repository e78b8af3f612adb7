# H29: nothing bounded the code that running calls held
Status: fixed

**Found by** the stress tester. Calls that each touched 6,300 large contracts took nodes 115 to 202 MiB past the bound.

**Cause.** A run keeps each contract until its end, and four rehearsals ran beside six checks.

**Fix.** Past 4 MiB, runs with no time limit share 64 MiB, and wait for more. One may pass that, so they cannot all wait. Checks and rehearsals have a room each, so that no payment waits for a thread of low priority.

That alone left the leader 153 MiB past the bound: each warmer also read all of a call's cold code at once. So a reader now has 128 codes under way at most, and a check drops those that it does not keep as they come.
One run in three still passed it, by 28 MiB. Each warmer's pass held whatever code was in memory as it went by, so a pass now ends at 12 MiB, and leaves the call to a rehearsal.

Dropping the code from revm's journal was rejected: a warm call costs 100 gas, and would then cost a disk read.

**Test.** `checks_and_rehearsals_of_much_code_take_turns_and_all_end`, `much_code_arrives_a_little_at_a_time` and `no_pass_holds_the_code_of_a_call_that_touches_very_much`.

**Cost.** A branch for each read on a payment's path. Such calls run one at a time, so more of a flood of them time out.
