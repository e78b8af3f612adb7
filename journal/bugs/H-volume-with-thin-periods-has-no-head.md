# An archive that was being filled had no head, so a forced start refused it
Status: fixed

**Found by** a tester, as a lead. It was reproduced in a test of `pin`, and not on real nodes.

**Cause.** A head has the digest of its last block's entry, which a thin period cannot give. So none was written until the filling had passed every thin period, which may take days. `resume --lost` refuses periods with no head, and its way on gives up every member's volume.

**Fix.** Such an archive gets a head that names no entry, as a new backup does. A start takes it to hold nothing later. No such head is written beside one that names entries.

**Test.** `an_archive_that_is_filled_with_thin_periods_has_a_head_that_says_so`, which failed without the fix.

**Not covered.** Between the first object of a new archive and the record of its first period, a forced start is still refused, and names the folder to move aside.
