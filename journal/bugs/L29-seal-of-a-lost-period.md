# L29: a period that is lost with both its seals stopped new backups

Status: fixed, unless the seal is the last of a group of 256

**Found by** the review of known issues.

**Cause.** A backup links each seal to the one before, and fetches every period's. A seal is made again only from the log or from its period's whole objects. `accept-loss --period` lets an archive pass over such a seal, since later ones name it, but a backup has no way to take a name for a seal. If it was the last of a group of 256, the periods that only it names cannot be read either.

**Fix.** If every archive answers that it lacks the seal, the donor sends its id. An empty seal then stands in for it, in memory only: it has that id, and names objects that nobody has. Readers of a backup or an archive do the same for a period whose loss is accepted.

**Still open.** Only the last seal of a group leads to the other 255, so nothing can stand in for it. `the_periods_of_a_group_are_read_though_its_last_seal_is_lost` is expected to fail.

**Test.** `a_backup_is_made_once_the_loss_of_a_period_and_both_its_seals_is_accepted`, which was expected to fail. It now also scrubs, verifies and restores that backup.
