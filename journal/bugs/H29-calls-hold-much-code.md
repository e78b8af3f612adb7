# H29: nothing bounded the code that running calls held
Status: fixed

**Found by** the stress tester. Calls that each touched 6,300 large contracts took nodes 115 to 202 MiB past the bound.

**Cause.** A run keeps each contract until its end, and four rehearsals ran beside six checks.

**Tried, and kept.** Past 4 MiB, runs with no time limit share 64 MiB, and wait for more. One may pass that, so they cannot all wait. Checks and rehearsals have a room each, so that no payment waits for a thread of low priority.

That alone left the leader 153 MiB past the bound: each warmer also read all of a call's cold code at once. So a reader now has 128 codes under way at most, and a check drops those that it does not keep as they come.
One run in three still passed it, by 28 MiB. Each warmer's pass held whatever code was in memory as it went by, so a pass now ends at 12 MiB, and leaves the call to a rehearsal.
Reads of low priority then got a window of 256 too, since an account's page can be as large as a code.

**That was not all.** On a machine with ten runnable threads a core, 2 of the last 7 runs still passed the bound, by 11 and 48 MiB. The peak is on the leader or on the follower that takes the calls.

| Tried since | Runs past the bound | Verdict |
|---|---|---|
| All readers share 256 codes under way, beside 8 of their own. Their windows came to 170 MiB on paper | 2 of 3, by 6 and 31 MiB | Kept, since it bounds that part. It is not the cause |
| That, and the allocator's thread has a high priority, and stays eager for 5 s | 3 of 3, by 4 to 146 MiB | Dropped. So the guess that freed memory is returned late looks wrong |

**The last cause was no live object.** An allocator that counted by thread showed 200-550 MiB live, while a return of freed memory still left 735-947 resident.
mimalloc's map had up to 330 MiB of pages that were under a quarter full, and that threads owned. It gives a full page back to its thread when that frees any object in it, with no limit.
So a rehearser that dropped its 150 MB got all those pages, each kept by a code or two that the cache also had. While it slept or waited for room, no other thread could use or return them.

**Fix.** A thread that has freed 2 MiB of such objects in a row takes back only four pages of each size, from then on.
A limit for all threads was rejected by reasoning: it would make the applier's frees atomic.

| Five nodes on a crowded machine, with a bound of 1,040 MiB | Highest peak of each run | Resident just after a return |
|---|---|---|
| Before, a release build | 1,014 | |
| Before, a test build that counts | 901, 965 | 735-947 |
| With the fix, the same | 808 | Up to 749 |
| With the fix, a test build | 882, 872, 922, 739 | |

None of these three runs without the fix passed the bound, so the evidence is the margin and the unit test. A node lets freed memory lie until about 880. No release build with the fix was run.

Dropping the code from revm's journal was rejected: a warm call costs 100 gas, and would then cost a disk read.

**Test.** `what_an_idle_thread_has_freed_in_bulk_can_be_returned` keeps 188 MiB without the last fix, and 3 with it. `checks_and_rehearsals_of_much_code_take_turns_and_all_end`, `much_code_arrives_a_little_at_a_time`, `all_readers_together_have_little_code_under_way`, `many_guesses_arrive_a_few_at_a_time` and `no_pass_holds_the_code_of_a_call_that_touches_very_much`.

**Cost.** A branch for each read on a payment's path, and a counter for each object of 4-80 KiB. Neither was timed. Such calls run one at a time, so more of a flood of them time out.
