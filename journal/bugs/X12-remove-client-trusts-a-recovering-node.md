# `remove-client` counts a recovering node as done

- **Found by** the access tester.
- **Showed:** No node was named, and a returning replica then took up to 21 payments from the removed client.
- **Cause:** The command assumed that catching up includes the order. The node's target may be earlier, and until it serves it shows its metrics by its old access.
- **Fix:** Such a node is waited for, and then named, like any other. `add-client`, `change-client` and `set-access` share that.
- **Test:** `remove_client_names_a_node_that_is_catching_up`.
- **Cost:** Those commands take 5 s while a node is catching up.
