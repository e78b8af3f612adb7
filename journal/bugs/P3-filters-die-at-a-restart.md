# P3: ethers' `contract.on` never fired again after `forewarn restart`
Status: fixed

**Found by** the wallets tester.

**Cause.** Filters lived only in their node's memory, and ethers never makes a new one.

**Fix.** A node that stops cleanly writes its cursors to `filters` in its folder. The next start takes them if they are under 5 minutes old, and removes the file durably first, so that they cannot come back and
repeat changes. Polls through other nodes wait up to 5 s for it. A crash still ends a node's filters, with `filter not found`.

**Test**, seen to fail first: "ethers hears each event once…" in `tests/clients/faults.test.mjs`. The script exits 0.

**A slow restart still gave `filter not found`**, as the clients tester suspected. A restarted node began its API only once it had caught up, or after 10 s, so it answered no other node about its filters either. One that was
cut off from the leader as it restarted showed it. Now only its own clients wait. Test, seen to fail with the old order: `handovers::a_filter_goes_on_while_its_restarted_node_…` in `crates/rpc/tests/api`.

**Cost.** One small file at a stop. The upgrade from 0.3.0 itself still ends filters.
