# W: a node that was not current estimated gas from its own head
Status: fixed

**Found by** following the clients tester's lead. A follower that was cut off told a payer who had been funded that it had `insufficient funds`, while the leader gave 21,000.
The same old state can give too little gas. ethers and `cast` sign with the figure, and that payment would fail and be charged.

**Cause.** [W1's fix](W1-stale-node-answers-as-if-current.md) made the nonce strict and left estimates with the calls, which fall back on the node's head after 250 ms. Behind a balancer the two may come from different nodes.

**Fix.** `eth_estimateGas` and `eth_createAccessList` read every tag as `pending`: the node catches up, or fails with -32002, and HAProxy asks another. So `safe` and `finalized` now run in the next block too, as `latest` did.

**Test**, seen to fail first: `stale::what_decides_a_payment_or_ends_a_search_is_current_or_an_error` in `crates/rpc/tests/api`.

**Cost.** With no leader these two fail after 5 s, unless they name a block. They ask the leader even with `latest_wait = "0s"`.
