# `init --genesis-from` a trimmed cluster makes nodes that never start

- **Found by** the state tester, once.
- **Showed:** It succeeded, and the new node waited for entry 2^64 - 1.
- **Cause:** A node that trims leaves a hollow store in place of the genesis state. That was linked like any other.
- **Fix:** The command refuses it, and says to name another node, or to import again.
- **Test:** `no_chain_starts_from_a_genesis_state_that_was_dropped`.
