# A batch waits for its own refused nonce

- **Found by** the stress tester.
- **Showed:** After a refusal for the fee cap or the size, a batch's later nonces waited 5 s and got error 6. The manual promises error 5.
- **Cause:** Those refusals come before the gateway, which so never learnt the sender and the nonce. A wrong chain id did the same.
- **Fix:** For an invalid payment in a batch, the API recovers both in the client's share of a pool, and tells the gateway. A replica tells its source, by a message of version 6, so there the wait stays until `finalize-upgrade`.
- **Test:** `a_payment_does_not_wait_for_an_oversized_one_in_its_batch`; `nor_does_it_at_a_replica`.
- **Cost:** One more recovery of a sender for each such refusal.
