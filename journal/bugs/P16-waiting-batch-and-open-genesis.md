# P16: a batch waits for its own refused nonce, and a dropped genesis keeps its room

**Open.** No fix has been tried for either case. Both were found in 0.5.0.

Each has an expected-to-fail test in `crates/cli/tests/known_bugs/`.

| Case | Found by | Cause | Test |
|---|---|---|---|
| After a refusal for the fee cap or the size, a batch's later nonces wait 5 s and get error 6. The manual promises error 5 | The stress tester | Those refusals come before the gateway, and do not tell the `Batch` | `a_payment_does_not_wait_for_an_oversized_one_in_its_batch`, for the size only |
