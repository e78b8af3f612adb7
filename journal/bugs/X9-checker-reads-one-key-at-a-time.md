# X9: one call stopped payments on its checker's disk
Status: fixed for calls under revm

**Found by** the stress tester. A walk of 3,000 entries that only the leader had cached stopped all payments for 2 s. So did a call to 5,000 wallets with code of their own.

**Cause.** The checker finds a list's keys one at a time, and reads code so too, in a rehearsal as well.

**Fix.** The leader names to the checker each key after a call's first 64, unless its hint covered about as many. It uses a cue with no transaction, which 0.5.0 takes for one that cannot be rehearsed. The checker reads those into its cache together, and so runs ahead of its own check.
A cued checker first reads the code of the cue's accounts together. The report proposed to rehearse all such calls, which would have put every payroll through four threads.

**What is left** (reasoned). A cue may be lost, and a stand-in gets none. Nor is one sent for a call that ran as a program, or for many calls of under 64 levels each.
For the last, `a_checker_is_told_the_keys_of_many_short_walks_that_only_the_leader_has_cached` is expected to fail.

**Tests.** `a_checker_is_told_the_keys_of_a_long_walk_that_only_the_leader_has_cached` fails with the fix taken out. The checker's own reads have only the tester's script.

**Cost.** One comparison for each read on the executor, about 55 bytes a key on the link, and a thread.
