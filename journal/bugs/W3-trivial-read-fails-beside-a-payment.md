# W3: ethers and web3.py threw "try another" for a payment that was made
Status: partly fixed

**Found by** the clients tester and the wallets tester.

**How it showed.** ethers sends `eth_blockNumber` with each payment, and web3.py `eth_chainId` after it. Both throw if that read fails, with the read's error, which invites a retry.
It failed at a node with a hung disk, at one whose memory for reads was spent, and at one that was recovering.

**Cause.** Those reads went the way of every read, so they could be refused where a payment was taken.

**Fix.** `eth_blockNumber`, `eth_chainId` and a small receipt have the room that a payment has. A node that cannot apply a block that it has given a receipt for names that block as
the newest. A recovering node answers the shipped HAProxy with HTTP 503, so that any request goes to another node, the look-up of a receipt included. It answers a lone `eth_chainId` so whoever asks,
and web3.py then asks again by itself.

At first a recovering node gave the chain's id. That broke the promise that it fails every `eth_` call, by which tools tell that it is not ready, and was undone. web3.py's test now lets its repeat reach another node, as a balancer would.

Not done: failing `/health` while reads are refused. One client's uploads could then take every node out of the balancer.

**Tests**, each seen to fail first: `stale::the_reads_beside_a_payment_…`, `crowded::the_reads_that_go_with_a_payment_…` and `balancer::a_recovering_node_hands_…` in `crates/rpc/tests/api`, and ethers and web3.py
themselves in `tests/clients/faults.test.mjs`. The test of a recovering node expects the error and its status. The three scripts exit 0.

**What is left.** If all five of web3.py's tries, over 2 s, reach recovering nodes, it throws an HTTP error, which says nothing of the payment. With one URL, its node must crash just after the answer.
It throws as well while that node is still down, which no node can help. Test, expected to fail: "known bug: web3.py throws for a payment after which it reaches only recovering nodes".

**Cost.** None.
