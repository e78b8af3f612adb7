# W: viem dropped a batch of polls, and its watchers stopped or lost events
Status: fixed

**Found by** the fourth clients tester, with no fault. Two watchers on one client with `batch: true` had 9,500 events each. An idle client never heard one again, and a busy one lost 19,000 with no error.

**Cause.** [A poll's 8 MiB](W9-poll-loses-its-changes.md) was for each call, and viem's 10 MiB is for the reply.

**Fix.** A batch's polls wait for its other reads, and then share what is left of 8 MiB. One that finds its room taken searches again for less. If not even one change fits, it takes nothing and gets -32005.

Equal shares were rejected by reasoning: a busy filter among ethers' batch of 100 would get 130 logs a poll, and never catch up.

**Tests** in `crates/rpc/tests/api/polls.rs`, seen to fail first: `the_polls_of_a_batch_keep_its_reply_within_what_viem_reads` and `a_poll_takes_nothing_beside_a_read_that_viem_would_drop`.

**Cost.** A poll beside over 8.5 MiB of other results must be sent again without them.
