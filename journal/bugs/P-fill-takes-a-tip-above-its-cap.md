# A fill took a tip above its fee cap
Status: fixed

**Found by** the clients tester, as a lead. The transaction could never be sent.

**Cause.** Only the estimate compared the two, and a fill that is given its gas makes none.

**Fix.** The fill compares them itself, in the same words.

**Test**, seen to fail first: `a_tip_above_its_fee_cap_is_refused_whether_or_not_gas_is_given`.

**Cost.** None.
