# P3: ethers' `contract.on` never fired again after `forewarn restart`
Status: fixed

**Found by** the wallets tester.

**Cause.** Filters lived only in their node's memory, and ethers never makes a new one.

**Fix.** A node that stops cleanly writes its cursors to `filters` in its folder. The next start takes them if they are under a minute old, and removes the file durably first, so that they cannot come back and
repeat changes. Polls through other nodes wait up to 5 s for it. A crash still ends a node's filters, with `filter not found`.

**Test**, seen to fail first: "ethers hears each event once…" in `tests/clients/faults.test.mjs`. The script exits 0.

**Cost.** One small file at a stop. The upgrade from 0.3.0 itself still ends filters.
