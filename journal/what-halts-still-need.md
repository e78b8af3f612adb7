# What halts still need

A block is shown before its check only if `audit_share` leaves it out, or 0.4.0 made it. Everything about halts was weighed against that.

| Part | Fate | Why |
|---|---|---|
| The inquiry of the leader, its two messages, and its wait of 2 s before a halt | Deleted | It only spared a sound compiled path after a halt that a wrong store had caused. By default that block is withdrawn, and its maker tells the two apart |
| The leader's reads of up to 1,000 old values a second, and its record of 16,384 blocks | Deleted | They served only the inquiry, on the applier's thread |
| Comparing old values with the cache | Kept | It finds a node's own wrong value before a block overwrites it, and is the only check of a block that is left out |
| The dispute | Kept | A checker that alone differs must still learn that it is damaged |
| The halt, and its files | Kept | A block that may have been shown is never withdrawn, and a cluster may be upgraded in a halt |
| The sweep, and checks of whole blocks | Kept | For blocks that were left out, and 0.4.0's |
| Making a correction of the state root | Kept | `clear-halt` after a wrong old value would otherwise leave a chain that no node can rejoin |

The price: with `audit_share` under 1, a leader's wrong store now disables the compiled paths of the calls that wrote that key. The other choice, to disable none, would let a wrong path show a second wrong block.
