# A listener from `latest` skipped events
Status: fixed

**Found by** the clients tester. web3.js's `events.Transfer({fromBlock: "latest"})` began while its node was cut off for 0.2 s, and missed 19 of the 21 payments that followed.

**Cause.** The subscription [went on from the listener's query](W-listener-from-a-block-leaves-a-gap.md). That waited for the node to catch up, and then covered only the newest block.

**Fix.** A subscription that joins a query from a tag tells it its own first block, and the query starts no later.

| Rejected by reasoning | Why |
|---|---|
| Send the missing blocks as notifications | They would come after the query's later block |
| Do not join such a query | Its block's events would be heard twice |
| Hold the subscription's id until the query ends | The listener would connect up to 5 s late |

**Test**, seen to fail first: `a_listener_hears_all_that_follows_its_id_though_its_query_waits_for_the_node`.

**Cost.** Such a query may return several blocks' logs.
