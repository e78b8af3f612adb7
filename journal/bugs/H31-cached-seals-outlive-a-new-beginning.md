# H31: kept blocks failed after `accept-loss --through`
Status: fixed

**Found by** the archive tester. Over a third of the kept blocks gave errors until a restart, with no alarm.

**Cause.** A read starts from the nearest seal in its cache. A new beginning starts another chain of seals, and the cache still had the lost archive's.

**Fix.** Cached seals and pages count only under the beginning that they were read with.

**Test.** `seals_that_were_read_before_a_loss_was_accepted_lead_no_read_astray`.

**Cost.** None.
