# A trimmed node kept a store that it had found wrong
Status: fixed, never released

**Found** by reading two changes together, and then on five nodes. When the sums dispute a stored value, the last write of that key decides, or else the genesis.
A node that trims now drops its genesis. So for any wallet that had not paid yet, nothing could decide. Reads of that key's bucket failed for ever, with no repair and no alarm. No answer was wrong.
Dropped write sets, a short `history_blocks` and an absent archive had the same effect.

| Option | Verdict |
|---|---|
| Give the store up whenever the log cannot decide | One bug in the sums would then end every node's store, and a trimmed cluster cannot make one again |
| Ask a peer for the value | A new message, and a rule for peers that differ |
| **Scan the store against the state root** | Taken. It needs no history, and is the check that a copy passes anyway |

The scan takes two threads. After one that passes, the node rests a hundred times as long, since wrong sums would ask at each read. It then only logs: making the sums again is left to the operator.
It is off with `audit_share` under 1, where a wrong old value can make the root itself wrong.

`a_wrong_value_that_only_the_genesis_could_contradict_is_repaired` fails without it.
