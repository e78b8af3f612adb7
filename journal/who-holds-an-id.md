# Who holds an id

A certificate cannot be revoked, and every copy of `operator/` can issue one for any id. So a removed node was believed for ever, and two machines could share a vote.

**Decision.** The log is the register. The entry that adds a node holds the digest of its certificate, and the links check it in both directions. A removed id keeps only the link on which it is told.

| Option | Why it lost (all reasoned) |
|---|---|
| Reserve the id in the log before the certificate is made | `--create-only` would need a leader, and a forced start could give the reservation up |
| Compare addresses | A replacement may have its predecessor's, and a node may move |
| Keep a list of revoked ids beside the keys | It would cover an emptied member, but is a second record that can disagree with the log after a forced start or a restore |
| Tell a removed node in the handshake, and give it no link | The simulation and the model check cover the dismissal as a consensus message, and know no handshakes |

Founders, and nodes that 0.3.0 added, have no digest in the log. A certificate from `add-node` therefore carries a second name, and such a certificate is taken only where the log names it.
So an old roster cannot make a double of those members either.

A log that ends before a restore names another cluster's nodes by the same ids. The rules therefore wait until the node has caught up, or its log reaches the entry in `remembered`, which is tied to the cluster's keys.
