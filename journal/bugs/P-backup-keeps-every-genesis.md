# P: a backup kept a genesis from each donor
Status: fixed

**Found by** the operator's tester. Where hosts had each imported the state, a backup copied the whole genesis again from each new donor, and kept them all.

**Cause.** Parts have random names. A run always wanted the donor's, and removed unlisted files only from the store.

**Fix.** A backup whose genesis is whole keeps it, unless its check fails. Files that it no longer lists are removed.

**Test.** `a_donor_that_imported_the_genesis_for_itself_adds_no_second_copy_of_it` failed before. The tester's script and its control exit 0.

**Cost.** None.
