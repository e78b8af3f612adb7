# X3: pipelined `GET /metrics` took a node to 3.5 GB
Status: fixed

**Found by** the guards tester.

**Cause.** Any request whose body mentioned `"eth_sendRawTransaction` counted as a payment, so it ran before its turn and outside the limit on reads. And no budget counted the reply to a `GET`.

**Fix.** Only a `POST` in which that text is the value of `method` runs early. `/metrics` and `/health` count their text until it is written, and a queued response keeps its share until then too.

**Test**, seen to fail first: `crowded::only_a_payment_runs_before_its_turn` in `crates/rpc/tests/api`. Its first form passed on the old code, because the test's own node had panicked and the
empty reply held nothing wrong; it now counts the replies. The script exits 0.

**Cost.** A few bytes are compared for each request with a payment. `/metrics` answers 503 while the API holds 320 MiB.
