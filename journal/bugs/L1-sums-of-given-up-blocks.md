# L1: witness sums described blocks that a forced start had given up
Status: fixed

**Found by** the hints tester, a model.

**How it showed.** A node saved its sums and lost power, and a forced start gave up its last few blocks. It returned, led, believed the honest
witnesses of a lagging follower, and applied about half of 40 payments a second time, on every node.

**Cause.** Saved sums that are ahead of the store are moved back by taking the blocks between out, as read from the log by number. The last block's
hash was checked once, at the opening. Consensus then replaced the log's end under that read, so the new history's blocks were taken out in place of the old.

**Fix.** Nothing is read from past the store until the sums' last block has been applied, when the log up to it can no longer change. Its hash is checked then
(`Upkeep::await_commit`). Checking again after the read, as the report proposed, would still miss a log that changed and changed back.
If the hash is wrong, the file is removed and the node checks no witnesses until its next start.

Sums that this bug spoilt were saved under the right hashes, and cannot be recognised. So the file's version is now 4, and earlier ones are replaced by a scan.
The store is also checked against the log before the sums start (L2), or a scan of a wrong store would be saved under the log's hash.

**Test.** `saved_sums_that_are_ahead_of_the_store_wait_for_their_last_block_to_commit` failed before the fix. `a_save_removes_the_changes_that_it_covers` waited for the sums before it
applied the log, and now applies it first, as a node does. `sums-of-given-up-blocks-pay-twice` and its control exit 0.

**Cost.** One scan of the state on each node at the upgrade, in the background. After a restart, sums that are ahead of the store are moved after the catching up
and not beside it, which the tester timed at 0.2 to 0.7 s.
