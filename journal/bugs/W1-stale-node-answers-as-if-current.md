# W1: a node that is not current answered from its own head
Status: fixed

**Found by** the clients tester (web3.js) and the wallets tester (`cast`, `export`).

**How it showed.** A follower with a hung disk passed `/health` and gave web3.js an old nonce. web3.js signed an earlier payment's bytes, got that payment's
receipt, and reported a payment that was never made. A cut-off node gave `cast` `null` for a payment that was made. `export` ended short and exited 0.

**Cause.** Only `pending` failed on a node that could not catch up. Every other tag, and every "no such thing", fell back on the node's own head after 250 ms.
And `/health` counted missing entries, of which an idle chain makes one a second, so a stuck node passed for four minutes.

**Fix.**
- A nonce and a log query are as strict as `pending` at any tag.
- `null` for a transaction, a block's hash or a block's number is said only by a node that has caught up. Otherwise the read fails with -32002 within 5 s.
  What is found is final, so the search now comes first, and an old transaction no longer costs a question to the leader.
- `export` takes its end from `pending`, unless `--to` names a block that the node has.
- `/health` fails once the node has not applied what it knew to be committed 2 s ago. HAProxy then moves the waiting read to another node. If the read's 5 s end first, and its request has done nothing, HTTP 503 moves it.

Balances, slots, calls and blocks at `latest` still fall back. Making them strict too would leave a cluster without a leader unreadable at the default tag, and
none of them is what a library signs with. An estimate is, and [was made strict later](W-estimate-from-an-old-head.md).

**The first fix caused a bug**, which the answers tester found. It judged only whether the head moved. A follower whose syncs took 2.5 s stayed in the balancer, and failed the look-ups of receipts, at which libraries
throw where they had polled on. Hence the rule by age, and the 503; the tests are `stale::a_node_that_applies_every_block_late_…` and `balancer::a_node_that_is_behind_…`, both seen to fail.
It caused a smaller one too, which the fault checker found: a payment over the fee cap is looked up before it is refused, so a removed node held it for 5 s and gave a read's error. It is now turned away like any other payment there.

**Tests**, each seen to fail first: `stale::what_decides_a_payment_or_ends_a_search_is_current_or_an_error` and `stale::a_node_that_stops_applying_…` in `crates/rpc/tests/api`;
`an_export_ends_at_the_chains_newest_block_or_fails`; and web3.js and `cast` themselves in `tests/clients/faults.test.mjs`. The first `cast` test proved nothing: `cast` fails only
after a `null`, then a receipt, then another `null`. `without_a_leader_latest_is_the_local_head…` asserted the old nonce, and now asserts an old balance. The three scripts exit 0.

**Cost.** With no leader those reads fail after 5 s, where they were answered. They ask the leader even with `latest_wait = "0s"`. Each request reads the clock once more.
