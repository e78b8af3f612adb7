# L26: one short listing made a backup delete itself

Status: fixed

**Found by** the tester of outside services, and by the tester of leads for a history that was given up. `backup` exited 0 with no checkpoint left.

**Cause.** The library skipped entries whose `lstat` failed, and read an error's body as an empty listing. `head::collect` deleted all that no listed head named.

**Fix.** [Storage answers has, lacks or unknown](../storage-answers.md). `collect` also lists twice, and deletes nothing unless it sees the head that must be there. In a backup it leaves other ids' checkpoints alone.

**Test.** `crates/archive/tests/archive/replies.rs`, `no_mishap_or_burst_of_them_costs_a_block_or_the_oldest_checkpoint`, which spoils each request of a run in nine ways, and `a_history_that_was_given_up_outlasts_empty_listings_of_the_heads`. The testers' scripts fail `statx` in the C library, which folders no longer call, so their passes in a folder show nothing. These tests stand in for them. Three older tests needed another set-up: heads in a simulation, and two names. Another helper found none weaker.

**Cost.** One more listing for each collection, and one read for each head that is written.
