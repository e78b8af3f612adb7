# W5: `forewarn pay` advised paying twice, and the manual's example threw for a payment that was made
Status: fixed

**Found by** the wallets tester.

**How it showed.** A follower was cut off just as it forwarded a payment. `pay` printed "sending it again is safe", and a second run signed afresh. In `pay.mjs`, viem's own 10 s ran out
before error 4 came, so the branch for it never ran.

**Cause.** The text meant the same bytes, and neither program kept them.

**Fix.** The text says to send the same signed bytes and not to sign again. Both programs sign once, and send those bytes until they have a receipt or their nonce is used. `pay` prints the
bytes at the first doubt, and gives up after a minute with the same advice. Both sign with a random signature, which costs no gas: two runs of `pay` at once signed equal bytes, and would now have shared a receipt.
The example has lost its nonce manager, which would leave a gap after an invalid payment.
The answers tester found that it still called a payment invalid after a copy had gone unanswered. It then says that the bytes may still be applied, which "…calls a payment invalid only if…" in `tests/clients/retries.test.mjs` checks.

**Tests**, seen to fail first: `it_sends_the_same_bytes_until_they_have_a_verdict` in `crates/cli/tests/pay.rs`, and "the manual's first example gets its receipt when its node hears nothing…" in
`tests/clients/faults.test.mjs`. Both scripts exit 0.

**Cost.** The example's payments from one key take turns.
