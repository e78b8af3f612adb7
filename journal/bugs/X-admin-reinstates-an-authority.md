# A named admin could add an authority by ordering `Reinstate`
Status: fixed

**Found by** the access tester, a model, by reading. No command sends that order, and it was not tried on real processes.

**Cause.** Only `ChangeTrust` took the authority's key, though the orders that a forced start puts back include the trust.

**Fix.** `Reinstate` takes that key too. The decrees in a forced start's order still need only the role `admin`, so an admin who forges those can add an authority while it forces a start.

**Test.** `orders_that_are_put_back_could_add_an_authority_and_so_take_its_key`.

**Cost.** None.
