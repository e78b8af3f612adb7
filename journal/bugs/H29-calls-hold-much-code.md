# H29: nothing bounded the code that running calls held
Status: open, and smaller

**Found by** the stress tester. Calls that each touched 6,300 large contracts took nodes 115 to 202 MiB past the bound.

**Cause.** A run keeps each contract until its end, and four rehearsals ran beside six checks.

**Tried, and kept.** Past 4 MiB, runs with no time limit share 64 MiB, and wait for more. One may pass that, so they cannot all wait. Checks and rehearsals have a room each, so that no payment waits for a thread of low priority.

That alone left the leader 153 MiB past the bound: each warmer also read all of a call's cold code at once. So a reader now has 128 codes under way at most, and a check drops those that it does not keep as they come.
One run in three still passed it, by 28 MiB. Each warmer's pass held whatever code was in memory as it went by, so a pass now ends at 12 MiB, and leaves the call to a rehearsal.
Reads of low priority then got a window of 256 too, since an account's page can be as large as a code.

**What is left.** On a machine with ten runnable threads a core, 2 of the last 7 runs still passed the bound, by 11 and 48 MiB. The peak is on the leader or on the follower that takes the calls. What it is made of was not measured.
Each reader has its own window, and nothing bounds them together: `all_readers_together_have_little_code_under_way` is expected to fail. That is about 170 MiB on paper.
The rest may be freed memory. Peaks gather just above 928 MiB, where the allocator turns eager, and its thread may be late (a guess).

Dropping the code from revm's journal was rejected: a warm call costs 100 gas, and would then cost a disk read.

**Test.** `checks_and_rehearsals_of_much_code_take_turns_and_all_end`, `much_code_arrives_a_little_at_a_time`, `many_guesses_arrive_a_few_at_a_time` and `no_pass_holds_the_code_of_a_call_that_touches_very_much`.

**Cost.** A branch for each read on a payment's path. Such calls run one at a time, so more of a flood of them time out.
