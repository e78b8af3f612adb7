# P22: a restore in the middle of an upgrade finalized it
Status: fixed

**Found by** a review of 0.6.0, by a model. The restored cluster began at its executable's newest version, and could not go back. A restore is most likely just when a new release has gone wrong.

**Cause.** 0.6.0 raised every restored cluster, since one at version 5 could not take rights from accounts again. No cluster serves at that version now.

**Fix.** It gets the last version that the old cluster had, by the state or the head. So a finalized upgrade stays so, even in a restore to an earlier block. Only a version at which the executable does not serve is raised to the newest.

**Test.** `a_restore_finalizes_no_upgrade_and_undoes_none`.

**Cost.** A restore from a backup of 0.6.0 needs `finalize-upgrade` afterwards.
