# W15: behind a balancer that stamps no health checks, two equal payments both succeeded
Status: fixed

**Found by** the triage of the known issues, where it was [what a fix had left](W-slow-clock-hides-a-hold-up.md).

**Cause.** A node dates a request by how far its stamp lags that balancer's other stamps, and so took the least late one for prompt. If the balancer's clock was 3 s ahead and every
stamped request was held up for 3 s, each looked new. An equal payment then passed for a late repeat. A balancer past the table's 1,024 was likewise taken for prompt.

**Fix.** Only a stamped health check shows a clock, since nothing holds one up. A request from an address that has stamped none in the last minute counts as 30 s old, the most that any does.
A repeat then gets `undated`, which is true, and a first call is not affected.

| Rejected by reasoning | Why |
|---|---|
| Date a call only from when it reached the node | It meets the contract's words, and brings the second success back behind the shipped balancer |
| A window of a minute in place of 2 s | Much simpler, but it changes the contract, and ethers would throw at a retry within that minute |
| One check is enough for ever | A balancer's settings and clock may change while a node runs |

**Tests.** `balancer::a_balancer_that_stamps_no_checks_hides_no_hold_up` in `crates/rpc/tests/api`, seen to fail first, and `a_requests_stamp_counts_only_while_its_balancer_stamps_health_checks`.
Three tests that stamp requests now stamp a check too, with the same late time. Without it they would pass or fail by this rule alone, and show nothing of the members' clocks.

**Cost.** Behind such a balancer, repeats are `undated` for 30 s.
