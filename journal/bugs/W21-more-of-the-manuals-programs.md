# W21: three more faults in the manual's programs

**Found by** the tester of clients' reads, on 0.6.0, after the first fixes of W21 had claimed these kinds.

| How it showed | Cause | Fix | Test in `examples.test.mjs` |
|---|---|---|---|
| `sign` in `with-viem.mjs` and `with-ethers.mjs` dropped a deadline and an id, so a payment was made after its deadline | They copied four fields, and ignored the rest | They pass on every field | "each signer of many payments keeps their ids and deadlines" |
| `payWithin` never returned for a gas limit of 30 million | Bytes that no node can take get -32000, which `finalStatus` took for a passing error | It throws. So does `listen`, which had the same list | "payWithin ends with the cause if no node can take the payment" |
| `listen` kept 780 bytes of each event, until its process died | ethers keeps the events of a subscription that it does not know. The program's own queue had no bound either | It registers the subscription, and stops reading at 1,000 messages | "the listener keeps no event that it has given, …" |

Each test was seen to fail first. The node's code stays -32000, so that the programs work with nodes of 0.5.0 too. Writing `listen` on `ws` alone would be shorter, but would change its parameters.

**Cost.** None.
