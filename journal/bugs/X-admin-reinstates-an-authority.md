# A named admin could add an authority by ordering `Reinstate`
Status: fixed

**Found by** the access tester, a model, by reading. No command sends that order, and it was not tried on real processes.

**Cause.** Only `ChangeTrust` took the authority's key, though the orders that a forced start puts back include the trust.

**Fix.** `Reinstate` takes that key too. So does the order to force a start, if its decrees have other authorities than the node knows: an admin could forge those.

**Test.** `orders_that_are_put_back_could_add_an_authority_and_so_take_its_key`, `a_forced_start_that_brings_other_authorities_takes_the_key_too`.

**Cost.** If a member missed the end of `replace-authority`, a forced start needs the authority's key.
