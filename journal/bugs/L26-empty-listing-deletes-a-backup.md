# L26: one short listing made a backup delete itself

Status: fixed

**Found by** the tester of outside services, and by the tester of leads for a history that was given up. `backup` exited 0 with no checkpoint left.

**Cause.** The library skipped entries whose `lstat` failed, and read an error's body as an empty listing. `head::collect` deleted all that no listed head named.

**Fix.** [Storage answers has, lacks or unknown](../storage-answers.md). `collect` also lists twice, and deletes nothing unless it sees the head that must be there. In a backup it leaves other ids' checkpoints alone.

**Test.** `crates/archive/tests/archive/replies.rs`, `no_mishap_or_burst_of_them_costs_a_block_or_the_oldest_checkpoint`, which spoils each request of a run in nine ways, and `a_history_that_was_given_up_outlasts_empty_listings_of_the_heads`. Three older tests needed another set-up: heads in a simulation, and two names. Another helper found none weaker.

**Replaced fault.** Four of the testers' scripts fail `statx` in the C library, which folders no longer call. So each was run unchanged with a library that fails the system call itself, for the same paths, and counts that. Another helper read it, and found it as strict.

| Script | 0.5.0 | Now | Faults that fired now |
|---|---|---|---|
| `empty-listing-makes-backup-delete-itself` | Fails | Passes | 18 |
| `failed-lstat-deletes-a-given-up-history` | Fails | Passes | 56 |
| `forced-start-takes-an-unread-volume-for-empty` | Fails | Passes | 12 |
| `restore-takes-a-drill-for-the-ledger` | Fails | Passes | 2 |

**Cost.** One more listing for each collection, and one read for each head that is written.
