# A node that was behind refused the calls that confirm a payment
Status: fixed, and never released

**Found by** [the break test](../break-test-of-0.7.0.md). Under a flood of look-ups, a node made a payment and then refused its receipt, the block number and the chain id: 24 of 24. A library then reports that payment as failed.

**Cause.** [Look-ups give way first](../door.md) when the API's threads are behind, and those calls counted as look-ups.

**Fix.** A request with a call of the class `Confirmation` is not refused for that, and waits behind payments as it did in 0.6.0.

**Cost.** A storm of polls for receipts is not shed, so it can keep a node behind until payments are refused. Sparing only the receipts of payments that this node took would not do: a balancer sends the poll to any node.

**Test**, seen to fail first: `it_refuses_lookups_and_payments_that_no_gateway_has_seen_until_it_has_caught_up`, in `crates/rpc/tests/api/backlog.rs`. It had expected the chain id to be refused, and now asks for the gas price there.
