# A dropped genesis state keeps its room

- **Found by** the state tester.
- **Cause:** One cold read on a node without sums opened the genesis state, and nothing closed it.
- **Fix:** The node closes it when it drops it.
- **Test:** `a_node_closes_the_genesis_state_that_it_drops`.
