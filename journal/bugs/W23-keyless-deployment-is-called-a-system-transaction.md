# W23: a keyless deployment was told that only the cluster sends to the system address
Status: fixed

**Found by** the core tester, as a lead. Any EIP-1559 transaction whose `s` was `0x22…22` got that refusal, whatever its `to`.

**Cause.** System transactions were known by their signature alone.

**Fix.** They must have the address too. A client's repeat of a real system transaction is still refused, in words that are true.

**Test**, seen to fail first: `a_keyless_deployment_may_have_the_signature_of_a_system_transaction`.

**Cost.** Such a transaction is decoded once more.
