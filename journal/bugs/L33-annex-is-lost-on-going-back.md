# L33: an annex let an archive go before the upgrade was finalized
Status: fixed

**Found by** a tester, as a lead.

**Cause.** A node whose `upkeep.archive` was unset copies thin and lost stretches into its annex, and `archive-moving` then ended. The operator deletes the archive. But 0.5.0 reads no annex, so going back left no node with those blocks.

**Fix.** An annex stands in for an archive only from cluster version 6 on. The alarm lasts until `finalize-upgrade`.

**Test.** `an_archive_that_an_annex_replaces_is_needed_until_the_upgrade_is_finalized`, on 0.5.0's sample. It fails on the earlier program.
