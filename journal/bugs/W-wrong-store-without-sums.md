# A wrong store was believed by a node with no sums

**Symptom.** A node's store holds a wrong value with a right checksum. With no usable sums, or with sums that it had built from that store, `eth_getBalance` gave the
invented 1,000 wei, and as leader it told a funded payer `insufficient funds`. `crates/cli/tests/wrong_store.rs` showed both on five processes before the fix.

**Cause.** "No record contradicts it" counted as agreement, and the value then even got a checksum. Code that the store had lost was believed in the same way, with or without sums.

| Option | At 400 GB | Verdict |
|---|---|---|
| Serve nothing until a scan has matched the root | From the measured paces, minutes on an idle node and hours on a busy one, on all nodes at once after an upgrade. For ever with no room for sums | Rejected, reasoned |
| Trust a store that a rejoin has checked against the root | Free, but covers no upgrade, and nothing that goes wrong later | Rejected, reasoned |
| Only the log | Several reads a key, and no answer for old keys on a trimmed node or before the index is made | Kept for when no peer answers |
| **Ask a peer, and tie each scan to the root** | A start waits for nothing. Each cold key costs two messages and a peer's read until the scan ends | Built |

The lattice is added up from the very entries that go into the sums. A separate scan would leave room for a merge or a misread between the two. `init` does the same in its first pass.

**A scan that contradicts the root does not give the store up.** A chain from 0.4.0 may have a wrong root that nobody has noticed, and an upgrade makes every node scan. All would have dropped sound stores together.
So the node keeps the store, never saves those sums, raises `root-mismatch`, and asks peers. A read that meets the wrong key still leads to the repair, since the log then names the value.

A peer with no second record [confirms nothing, and a source asks on for its replica](W-two-wrong-stores-confirm-each-other.md).

A node that examines itself after a withdrawal, or in the applier, asks no peer: the applier must not wait for the network.

**Not measured:** what the lattice adds to a scan (about as much again, by an earlier estimate), and a cluster's rate of reads while its nodes ask peers.
