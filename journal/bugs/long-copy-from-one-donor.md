# A long copy came from one donor, although others ran

Status: fixed

**Found** when `donors_share_a_long_copy_and_it_goes_on_when_one_dies` failed on a crowded machine. One follower of three made an offer.

**Cause.** The search for more donors ended 50 ms after the first follower answered, and that could be the donor that the copy already had.

**Fix.** That search waits up to 1 s for as many followers as the copy can use. A host that does not answer can thus cost a small cluster's
long copy 1 s.

**Test.** The same one, unchanged. With two followers stopped for 230 ms in every 250 during the search, the old program failed it in the same way, and
the new one passed. That trial depends on timing, so it is not in the suite.
