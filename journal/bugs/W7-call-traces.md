# W7: `callTracer` showed a reverted payment's logs, and a self-destruct with no addresses
Status: fixed

**Found by** the clients tester and the wallets tester, with no fault.

**Cause.** revm-inspectors drops the logs of every failed frame but the top one. And revm reports a self-destruct only if it changes something, which one to itself by an older contract does not.

**Fix.** The top frame's logs are dropped if the transaction failed. A frame that ends in a self-destruct that revm did not report gets one from and to itself, with its balance, as in geth.

**Tests**, seen to fail first: `traces::a_call_that_fails_has_no_logs_in_its_trace` and `traces::a_self_destruct_names_…` in `crates/rpc/tests/api`. Both scripts exit 0.

**Cost.** None.
