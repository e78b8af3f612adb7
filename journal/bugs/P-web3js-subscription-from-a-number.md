# web3.js's `eth.subscribe` was refused a numeric `fromBlock`
Status: fixed

**Found by** the clients tester, as a lead. The manual lists that call.

**Cause.** web3.js sends a subscription's arguments unformatted, and the node read blocks only as strings.

**Fix.** A subscription to logs takes JSON numbers for its blocks.

**Test**, seen to fail first: `a_subscriptions_blocks_may_be_plain_numbers`.

**Cost.** None.
