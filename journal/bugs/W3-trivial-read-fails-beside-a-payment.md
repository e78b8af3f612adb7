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

**web3.py's five tries took 2 s**, less than many recoveries. Now each waits 5 s for the recovery to end, unless a balancer will try another node. Tests, seen to fail first: `stale::a_lone_call_for_the_chains_id_…`, and
"web3.py is told of a payment after which it reaches only a node that recovers in 6 s".

**What is left, and why.** If all five tries, over 27 s, reach recovering nodes, web3.py throws an HTTP error, which says nothing of the payment. With one URL, its node must crash just after the answer.
A node cannot tell that call from any other `eth_chainId`, so only answering them all would help, which was tried and undone as above. web3.py throws as well while the node is down, which no node can help.
Test, expected to fail: "known bug: web3.py throws for a payment after which it reaches only recovering nodes".

**Cost.** A lone `eth_chainId` at a recovering node fails after 5 s, and not at once.
