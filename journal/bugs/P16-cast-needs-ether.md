# The manual's `cast send` fails where gas is free

- **Found by** the tester who followed the manual.
- **Cause:** `cast` offers at least 1 wei for gas, whatever the node suggests. An account must be able to pay what it offers, as on Ethereum.
- **Fix:** The example has `--legacy`, with which `cast` takes the node's price of 0.
- **Rejected:** To admit a payment whose sender cannot pay its offer. That would change which transactions are valid, and differ from geth.
- **Test:** Only the tester's script, which runs the page's own command.
