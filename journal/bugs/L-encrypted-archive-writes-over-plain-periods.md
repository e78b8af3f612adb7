# An encrypted archive wrote over a plain backup's periods
Status: fixed

**Found by** the archive tester, who named a plain backup's folder in `upkeep.archive`, with a key. The nodes replaced all 18 of its periods' objects, with no alarm.

**Cause.** Only a marker and a head were known for plain. Any other plain object passed for a damaged one, which is written again. A restored cluster's inherited periods were open to the same.

**Fix.** Every magic of a plain object is a refusal. The objects that have none are read only after their seal, and written only after a part.

**Test.** `an_encrypted_archive_writes_over_no_plain_period_and_raises_an_alarm`, which failed without the fix.
