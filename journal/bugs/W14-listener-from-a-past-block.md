# W14: a listener from a past block missed events, heard them twice, or heard new ones first
Status: fixed

**Found by** the check of public reports, and the triage. viem's `watchContractEvent({ fromBlock })` heard 0 of 44 earlier payments, with no error. 15 of 20 web3.js listeners heard events out of order.

| Listener | Cause | Fix |
|---|---|---|
| viem, and web3.py's `get_new_entries` | They only poll, and a filter began at the head | It begins at its `fromBlock` |
| web3.py's `get_all_entries`, and then polls | Events between the filter and that call came twice. With the first fix alone, the whole past would | The first answer moves the cursor, and is settled as a poll's is |
| viem, after a lost filter | It starts again from the block after its last log, so the rest of a block in which a poll had ended was lost | A poll ends within a block only if it has no other |
| web3.js's `events` | The subscription was released when its query had chosen its range, before it had run | It waits until the client has read the answer, which a ping shows |
| Two such listeners at once | Each joined the newest query, and so the other's | The oldest unread query is joined first |
| web3.js's `eth.subscribe` | It subscribes, and then queries | A subscription with a `fromBlock` waits for that query: a pong and 250 ms, twice. If none comes or it fails, the feed gives the past, by the index |

## What else the change could have done
**Go's listeners would have heard the whole chain.** go-ethereum's client sends `fromBlock: "0x0"` with `toBlock: "latest"` when its caller names no blocks. That was read in public copies of its source, and not run. Exactly that pair still means new logs only.

**A look at all logs would have taken events from a poller.** So `eth_getFilterLogs` moves the cursor only if it is the first call to read a filter with a `fromBlock`. After any poll, even an empty one, it repeats, since a repeat is better than a silent loss.

**A program that fetches the past by itself**, as the manual said to, and also gives its filter a `fromBlock`, now hears the past twice. No answer suits both it and viem. The changelog has the step.

Two guesses were wrong. The pinned viem does not make a lost filter again from its first block; a version that does would repeat events. And web3.py refuses a `fromBlock` in a subscription, so there was nothing to test there.

| Rejected by reasoning | Why |
|---|---|
| Refuse `eth_newFilter` with a past block, so that viem falls back on `eth_getLogs` | It breaks web3.py and web3j |
| After `eth_getFilterLogs`, go on from where the filter was made, as geth does | Under load, every such listener hears some events twice |
| End the first `eth_getFilterLogs` where the filter was made | A program that only ever makes that call would miss events |
| Cut web3.js's late query at the subscription's start | The query's answer would be wrong, and new events would still come first |

**The wait first ended at the second pong.** On a busy machine, web3.js's test that blocks for 3 s heard ten events twice. Such a client sends its query and that pong together. The socket's loop notes a pong as it reads it, and runs the query afterwards, so the feed's thread could give up between the two. That cause was found by reading.
Noting pongs after the requests' first poll would not cover a query that is paced, so the wait goes on for 250 ms more. `a_query_that_is_handled_just_after_its_clients_last_pong_is_still_joined` failed before. It is still a guess from a socket: only a cursor is exact.

**What is left.** viem loses the rest of a block if its filter ends between two polls within that block. That needs one block whose matching logs exceed a poll's share of 8 MiB, and viem reports the filter's end.

**Tests**, seen to fail first: `listeners` and `subscriptions::each_query_is_joined_once_…` in `crates/rpc/tests/api`, seven of the nine in `tests/clients/listeners.test.mjs`, and one in `test_web3.py`. web3.js's older test no longer sorts what it heard.

**Cost.** A subscription with a `fromBlock` and no query begins 500 ms and two round trips late, or 4.5 s if its client answers no pings. A first `eth_getFilterLogs` asks the filter's node two more questions.
