# W: `cast send` failed with "ask another" for a payment that was made
Status: fixed

**Found by** the clients tester: nine payments, in three hangs of a follower's disk of 8 s each. The error had no hash, and running the command again paid twice.

**Cause.** The follower gave the hash at the commit. The look-up of the receipt then waited 5 s for its ledger, and failed. [W3's fix](W3-trivial-read-fails-beside-a-payment.md) had covered only the block's number.

**Fix.** The node keeps the blocks whose hashes it has given until it has applied them, up to 16 MiB, and looks there first. Any look-up by hash that still fails names the hash, and says not to sign again.

**Test**, seen to fail first: `stale::a_node_that_cannot_apply_a_payment_gives_its_receipt_or_else_its_hash` in `crates/rpc/tests/api`.

**Cost.** One lock for each plain send call and each look-up by hash, and that memory. It counts against the API's budget: `blocks_count_against_the_budget_until_they_are_applied` fails if it does not.
