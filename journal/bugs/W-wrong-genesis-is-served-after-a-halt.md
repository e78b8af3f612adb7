# After a halt, a wrong genesis value was served
Status: fixed

**Found by** reading, in [another fix](H-wrong-genesis-condemns-sound-stores.md). It was reproduced on one ledger, and not on real nodes.

**Cause.** After a halt no old value is believed, so a read at an earlier block takes a key's first value from the genesis state. That had no second record.

**Fix.** A client gets such a value only once a scan has matched the genesis state with its root. Its files never change, so one scan for each start is enough.

| Rejected, by reasoning | Why |
|---|---|
| Believe it if the block's old value agrees | The store begins as links to the genesis. So the leader that made the wrong block may have read the same wrong file |
| Ask peers | They would ask in turn, and a minority could read nothing |

**Test**, seen to fail without the fix: `after_a_halt_a_genesis_value_is_served_only_if_that_state_matches_its_root`.

**Cost.** The first such read after a start has the genesis state read twice, on one thread. For a large one those reads fail for minutes. A node with a wrong genesis refuses them until it is emptied.
