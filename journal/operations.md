# Operating a cluster

The options here were weighed by reasoning. Only the chosen ones were built, and then run as the manual says, on six hosts in network namespaces, as an unprivileged user, under 10,000 payments a second.

## Who may administer

| Option | Why not |
|---|---|
| A bearer token over HTTP | A second secret, readable on the wire, and stored on every node |
| A Unix socket on each host | Every command would need ssh to each node |
| Any node's certificate | One stolen node could remove the others |
| **A certificate that names the operator** | Chosen. It reuses the peers' TLS, and nodes hold nothing that can make one |

The cost is that even `status` needs the authority's key. Read-only monitoring has the public port.

## A rolling restart that refuses nothing

Stopping a node and letting a supervisor start it closes its port for a moment, and then answers "recovering". Draining at a load balancer hides that only if there is a balancer and it polls in time. So the node replaces its own program with `exec`, keeps the listening socket, and does not accept until it has caught up. Clients wait in the kernel's backlog. It also works the same under systemd and the devnet, which does not restart nodes.

Five nodes restarted in 2.4 s at 10,000 a second: none refused, none lost, 5 resubmitted by the load generator, and the slowest payment took 506 ms. I take the 5 to be requests written to an idle keep-alive connection just as it closed, which HTTP cannot prevent; I did not trace them.

A node [checks its configuration](guards.md) before it agrees to restart. Otherwise one typo copied to every host would stop the cluster one node at a time.

## Backup is a rejoin

The obvious way is to hard-link a checkpoint and the log on the node, for the operator to copy off. That copies the log's uncommitted tail, needs a second tool, and knows nothing of archived segments. The rejoin protocol already sends only committed entries, checks every part, resumes, and skips what the asker has. A backup is that protocol over the admin port: 2.2 s for the first of a 2-million-slot chain under load, and 2.7 s to add 360,000 payments, verification included.

Comparing terms and indexes cannot tell two clusters apart when they share a genesis, as a restored one and its ancestor do. So a backup records the cluster's certificate, and refuses another.

A restore makes a new cluster with new keys. Restoring into the old keys would let a surviving node return with blocks that the restored ones lack, under the same terms.

## A replacement gets a new id

Reusing the dead node's id needs no membership change, and is right when only its disk was lost. But "dead" is an operator's guess, and if the old machine returns, two nodes share one vote. So `replace-node` adds a new id and then removes the old. It took 2.3 s after the new node's start, on the same small chain.

## The unit and the install

On a minimal Debian 12 made by `debootstrap`, `scripts/demo` installed its packages, built and paid in about three minutes, with the crates already downloaded. `systemd-analyze verify` has no complaint about the unit there.

The unit has not run under systemd itself. Its settings were imitated: the `forewarn` user, no new privileges, a read-only root with only the node's folder writable, and a private `/tmp`. Four such nodes took 5,000 payments a second on direct asynchronous reads, and went through a backup, a restart in place, a handover and a rejoin from an empty folder. `LimitNICE=-10` is the lowest niceness that the code asks for, but the machine would not let that limit be raised, so it is untried.

The manual's `--force-start`, typed as root, left 17 files that the service's user did not own. That node did start again, but such files cannot be linked, leased or appended to, so a node now refuses to run as root in another user's folder.

## Fault switches

A `devnet = true` line in the configuration would travel with the `[faults]` section that somebody pastes. The permission is a file among the keys, which nobody copies between clusters.
