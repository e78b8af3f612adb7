# W27: the status page said "Paid" for an ERC-4337 payment that failed
Status: fixed

**Found by** the tester who tried the product as a network's engineer.

**Cause.** The page took a receipt's status for a payment's. But a transaction succeeds when an operation in its bundle fails, when a Safe's call fails, when a token returns false, and when the token is not there.

**Fix.** "Paid" now stands only beside the value or the transfers that moved, and says "as listed here". A success with neither is a warning. Each ERC-4337 operation is listed with its outcome, and so is a Safe's failure.
Transfers alone would not do for those: a failed operation can still pay its fee in a token. Signed bytes lead to the same receipt, and without it the page says only "Applied".

**Tests**, seen to fail first: "the page does not call an operation paid that failed in a bundle", with the published EntryPoint, in `tests/clients/tools.test.mjs`, and "looks a payment up by its hash or its signed bytes" in `page.test.mjs`.
