# Clients, roles and quotas

## The problem

A model that tried 0.4.0 as a payment network's engineers would could read anybody's salary from any web page. Under a balancer's limit of 10 requests a second it sent 16,000 payments a second, in batches.
Eight wide log queries took a node's statements from 120 a second to under one.

## Keys

| Option | Verdict |
|---|---|
| A gateway that reads JSON-RPC | Another hop and another parse on each payment, and it cannot make a node's queues fair. Not built |
| Signed tokens | They cannot be ended within a second without a list at every node, which is the next row anyway. Not built |
| Hashes of random keys, in the cluster's state | Chosen. The log orders, copies, backs up and restores them |

`init` writes the order that closes a cluster into each new log. Had the first leader ordered it, the cluster would have been open for a moment.

The state alone was not enough. A node with an empty disk has none, and must refuse strangers and serve its monitor. So its folder keeps a copy, which admits nobody to the chain.
It is saved only while the node serves: one that replays its log passes through the state before any order, which is open.

A balancer's headers from an unnamed address are refused, not ignored. Ignored, a second try would pass for a first, and a payment that was made could be refused.

## What `pay` needs

- A block's hashes and receipts by hash are the whole ledger, so the list is withheld. It is empty and marked, since ethers' formatter maps over it.
- web3.js tries each payment with `eth_call`. The first rule allowed a call that names a sender. **That guess was wrong:** viem's wallet client names one in every `readContract`, and the test read a stranger's balance. A call now needs a fee too.
- That stops only casual reading. An estimate of code that reverts with what it read tells the same, and the manual says so.

## Quotas for the whole cluster

| Option | Verdict |
|---|---|
| A ninth at each node | A client on one WebSocket would get a ninth. Not built |
| Tokens leased from the leader | Exact, but a payment may wait a round trip, and an election needs a second mechanism. Not built |
| A copy of the bucket at each node, with reports of use | Chosen. No call waits. A burst at all nodes at once overshoots, and is repaid |

Reports go every 100 ms, or within 5 ms once the untold calls are a sixteenth of what is left. A node that was paused gets many seconds of them at once, which would refuse a client within its quota, so late ones are dropped.
Sixteen loops through HAProxy to five nodes, with a quota of 100, got 1,000 reads in 9.03 s. Exact is 9.00.

## Fairness

Taking turns is not enough when a scan holds its thread for seconds. So a client starts a job only while it runs fewer than are free, and the pools have twice the threads.
One small log query at a time, beside 64 connections of whole-chain queries at one node, in two runs of a test build on a busy machine:

| The small query has | Answers in 6 s | p50 | p99 |
|---|---|---|---|
| No neighbour | 23,921; 12,228 | 0.2; 0.3 ms | 1.7; 4.3 ms |
| Its own key | 14,259; 12,270 | 0.2; 0.2 ms | 4.4; 4.6 ms |
| The scanner's key, and so one queue as before | 5; 4 | 1,252; 1,644 ms | 1,460; 1,694 ms |

A flood of calls that memory answers still shares the threads that parse payments. Only its quota bounds it, with a pause of 20 ms before each refusal. That was not measured.

## Cost

`perf` on five nodes, at 3,000 single transfers a second with a key and both quotas, in a test build: 135 of 29,525 samples, or 0.5%, were in the gate, the key's hash, the table and the quotas.
That is one run, and leaves out the reports' messages. The hash is two fifths of it. Keeping each connection's last key would save that, and would keep keys' text in memory.
