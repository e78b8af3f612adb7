# H29: nothing bounded the code that running calls held
Status: open, and smaller

**Found by** the stress tester. Calls that each touched 6,300 large contracts took nodes 115 to 202 MiB past the bound.

**Cause.** A run keeps each contract until its end, and four rehearsals ran beside six checks.

**Tried, and kept.** Past 4 MiB, runs with no time limit share 64 MiB, and wait for more. One may pass that, so they cannot all wait. Checks and rehearsals have a room each, so that no payment waits for a thread of low priority.

That alone left the leader 153 MiB past the bound: each warmer also read all of a call's cold code at once. So a reader now has 128 codes under way at most, and a check drops those that it does not keep as they come.
One run in three still passed it, by 28 MiB. Each warmer's pass held whatever code was in memory as it went by, so a pass now ends at 12 MiB, and leaves the call to a rehearsal.
Reads of low priority then got a window of 256 too, since an account's page can be as large as a code.

**What is left.** On a machine with ten runnable threads a core, 2 of the last 7 runs still passed the bound, by 11 and 48 MiB. The peak is on the leader or on the follower that takes the calls. What it is made of was not measured.

| Tried since | Runs past the bound | Verdict |
|---|---|---|
| All readers share 256 codes under way, beside 8 of their own. Their windows came to 170 MiB on paper | 2 of 3, by 6 and 31 MiB | Kept, since it bounds that part. It is not the cause |
| That, and the allocator's thread has a high priority, and stays eager for 5 s | 3 of 3, by 4 to 146 MiB | Dropped. So the guess that freed memory is returned late looks wrong |

The next step is a profile of the heap at the peak. No test shows what is left, since its cause is not known.

Dropping the code from revm's journal was rejected: a warm call costs 100 gas, and would then cost a disk read.

**Test.** `checks_and_rehearsals_of_much_code_take_turns_and_all_end`, `much_code_arrives_a_little_at_a_time`, `all_readers_together_have_little_code_under_way`, `many_guesses_arrive_a_few_at_a_time` and `no_pass_holds_the_code_of_a_call_that_touches_very_much`.

**Cost.** A branch for each read on a payment's path. Such calls run one at a time, so more of a flood of them time out.
