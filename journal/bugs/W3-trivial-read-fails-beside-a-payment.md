# W3: ethers and web3.py threw "try another" for a payment that was made
Status: fixed

**Found by** the clients tester and the wallets tester.

**How it showed.** ethers sends `eth_blockNumber` with each payment, and web3.py `eth_chainId` after it. Both throw if that read fails, with the read's error, which invites a retry.
It failed at a node with a hung disk, at one whose memory for reads was spent, and at one that was recovering.

**Cause.** Those reads went the way of every read, so they could be refused where a payment was taken.

**Fix.** `eth_blockNumber`, `eth_chainId` and a small receipt have the room that a payment has. A node that cannot apply a block that it has given a receipt for names that block as
the newest. A recovering node gives the chain's id, and waits up to 5 s for its data to open. Behind the shipped HAProxy it answers HTTP 503, so that any request goes to another node,
the look-up of a receipt included.

Not done: failing `/health` while reads are refused. One client's uploads could then take every node out of the balancer.

**Tests**, each seen to fail first: `stale::the_reads_beside_a_payment_…`, `crowded::the_reads_that_go_with_a_payment_…` and `balancer::a_recovering_node_hands_…` in `crates/rpc/tests/api`, and ethers and web3.py
themselves in `tests/clients/faults.test.mjs`. The test of a recovering node no longer expects `eth_chainId` to fail. The three scripts exit 0.

**Cost.** `eth_chainId` no longer shows that a node is ready; `/health` does. Behind another balancer, a node that takes over 5 s to open or copy its data still fails it.
