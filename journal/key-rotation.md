# Rotating keys

**Problem.** Certificates ran to the year 4096, the authority could not change, and its key was every operator's one anonymous credential. A model that tried the product as a payment
network's engineers would gave that as a reason not to go live. It also [took a node out](bugs/short-certificates.md) with a 90-day certificate.

## What ends a key

These were weighed by reasoning. Only the last was built.

| Option | Against |
|---|---|
| Each node's clock | A machine that boots in 1970 refuses every peer |
| The agreed clock | It takes links to agree. A cluster that was stopped past the date could never start |
| The log names each node's one certificate | A node that lags refuses a leader whose key is newer than it knows, and so never learns of it |
| A list of revoked certificates | It grows with every renewal |
| **The log has each holder's newest start date, and earlier ones are refused** | One entry for each holder, and a node that lags accepts newer keys. The issuer's clock matters, so commands compare it with the leader's |

So a node's expired certificate works, with an alarm. The only one that can be both expired and accepted is a member's present one, and refusing that is an outage.
A short lifetime therefore limits a theft only if somebody renews. Operators' certificates do expire, since the authority's key always lets somebody in.

## Where that is kept

Links come before the log, so each node has a file too. The file of clients is overwritten from the log, which here would let an old `data/` bring a key back. So every part is a maximum, and
copies are merged. That also lets a command hand its copy to the nodes directly, which is how it knows that each has saved a new authority.

- A restored log has the old cluster's orders. Dropping them at the founding entry would not do: a store from before that entry applies them first, and the file would keep them. So a trust names its cluster.
- `authority.pem` names the cluster in archives, backups and each node's record, and `node.pem` labels its data. Neither changes. New keys go beside them.
- The file was first kept only in `keys/`. Copying a newcomer's folder again, which the manual allows, would have put back an old one.
- A machine whose key has been replaced is not renewed over the network. It cannot be told from a thief.

## Links at a renewal

**A wrong guess:** that ending the old key's links would cost only a redial of 10 ms. The tests on five nodes passed so. But followers take a broken link for a dead leader.

The manual's drills were run once each way: nine nodes that 0.4.0 had set up, with debug builds on a busy machine, under the fault run's clients at up to 1,000 a second. That is 27 renewals.

| | Times that a node lost its leader | Terms | Promises broken |
|---|---|---|---|
| The old key's links all end | 200 | 1 to 7 | 0 |
| The new key vouches for the node's own links, by their TLS exporter values | 0 | 1 | 0 |

Moving the lead first was the other option. It would have left each follower's gap, which was up to 0.7 s.

## What is left

- The authority's key must be a file. A node makes its own key already, so an HSM or an outside issuer needs only a command that exports the request and one that installs the answer.
- Nothing renews by itself, and `init` and `add-node` take neither a lifetime nor an authority.
- A leader is believed in all but [a new authority](bugs/X-stolen-leader-adds-an-authority.md).
- A whole machine from before a revocation accepts that certificate until it has caught up. If its own key has been replaced too, that is until it is given new keys.
- Replacing the authority ends every operator's certificate at once.
