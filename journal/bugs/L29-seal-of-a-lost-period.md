# L29: a period that is lost with both its seals stops new backups

Status: open

**Found by** the review of known issues.

**Cause.** A backup links each seal to the one before, and fetches every period's. A seal is made again only from the log or from its period's whole objects. `accept-loss --period` lets an archive pass over such a seal, since later ones name it, but a backup has no way to take a name for a seal. If it was the last of a group of 256, the periods that only it names cannot be read either.

**Not tried.** The donor could send the seal's id, and the backup note it as a gap. Every walk of a backup would then have to pass over it.

**Test.** `a_backup_is_made_once_the_loss_of_a_period_and_both_its_seals_is_accepted` is expected to fail.
