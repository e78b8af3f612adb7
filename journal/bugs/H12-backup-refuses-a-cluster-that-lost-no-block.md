# H12: a backup refused its cluster after a forced start that lost no block

Status: fixed

**Found by** the review of known issues.

**Cause.** The donor had to show the backup's last entry, though that was only an order or an election after the last block.

**Fix.** If the donor has the last block, and another entry in that place, the run fetches the end again. It replaces a checkpoint that was made after that block's entry. A donor whose log is shorter may only be behind, and is still refused.

**Left as it is.** A backup that is behind when write sets are dropped, or a period is lost, is not continued. It would stop being whole, or lose the last copy in its tail. The refusal names the way on.

**Test.** `a_backup_goes_on_if_the_cluster_has_given_up_only_entries_after_its_last_block`.

**Cost.** None.
