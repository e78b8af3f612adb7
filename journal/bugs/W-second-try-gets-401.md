# A balancer's second try got HTTP 401 for a payment that was made
Status: fixed

**Found by** the clients tester. A client was removed while its payment was under way, and that payment's node then died.

**Cause.** Refusals for a role or a quota allowed for a first try. The gate, which judges keys, origins and balancers, did not.

**Fix.** Any such refusal of a second try becomes error 4. Its id is null, since the gate keeps no body from a caller that it has not admitted.

**Test**, seen to fail first: `a_second_try_that_is_no_longer_admitted_has_an_unknown_outcome`.

**Cost.** A read's second try gets that error too. Its client's next request gets the true cause.
