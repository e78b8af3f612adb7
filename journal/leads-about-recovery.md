# What became of the leads about recovery, access and design

Three models read and tested 0.5.0, and ended their reports with suspicions that they had not shown. Later testers added more. *Tried* means on real processes, with no fix needed.

| From | Lead | Outcome |
|---|---|---|
| Recovery | A forced start skips a volume that is slow, or a member that an old folder lacks | Fixed: [no order until all have answered](bugs/L30-forced-start-skips-a-volume.md), and [the nodes name the nodes](bugs/L30-forced-start-goes-by-an-old-folder.md) |
| Recovery | A copy from volumes ignores `upkeep.copy_rate` | [Fixed](bugs/L33-a-standby-disowns-its-history.md) |
| Recovery | Thin history never reaches an older replica, or a node with no archive | [Fixed](bugs/L33-a-standby-never-gets-thin-history.md) |
| Recovery | Nor do the periods before an `accept-loss --period` | Reproduced, and [fixed](bugs/L33-a-standby-stops-at-a-lost-period.md) |
| Recovery | A forced start gives up what a damaged replica with no room holds | Tried. `resume` refuses, and names it |
| Recovery | An archive that was given up is still read. `--promote` counts running members as gone | [Already fixed](bugs/L30-two-leads-that-were-already-fixed.md) |
| Recovery | A removed replica's keys work after a forced start | [Fixed](bugs/X-removed-replica-returns-after-a-forced-start.md) |
| Recovery | Lost members with the old executable start a second chain | [Fixed](bugs/L31-old-executable-gets-no-news.md) |
| Recovery | Seeds 5705 and 5743 | Fixed: [one](bugs/H27-store-vouches-for-a-dead-end.md), [the other](bugs/H27-catch-up-keeps-one-donor.md) |
| Recovery | Seeds 1904 and 704 | [Waits that the manual lists](bugs/T10-simulations-easings.md), which lose nothing |
| Access | A replica with a read-only `keys/` cannot be promoted | [Fixed](bugs/H-read-only-keys-block-a-promotion.md) |
| Access | A first `renew-keys --out` writes no `trust`. A fast clock lengthens a certificate | [Fixed](bugs/X13-certificates-work-after-their-end.md) |
| Access | `status` prints an endpoint's password | [Fixed](bugs/X14-password-in-an-endpoint.md) |
| Access | `--senders listed` passes with no sender | [Fixed](bugs/P15-disallow-defeats-a-guard.md) |
| Access | Keys work just after `remove-node` | [Fixed](bugs/X12-removed-keys-work-just-after-removal.md) |
| Access | A replica hears of its source's removal only from it | [Fixed](bugs/X12-replica-follows-a-removed-source.md) |
| Access | An admin can order `Reinstate` | [Fixed](bugs/X-admin-reinstates-an-authority.md) |
| Design | A restore, or a forced start, forgets dropped write sets and accepted losses, or keeps ones that it should not (5, 6) | [Fixed](bugs/L27-restored-cluster-keeps-old-gaps.md) for a restore. A forced start puts both back with the other orders. That was only read: in two tries nothing was thinned before the order itself was archived |
| Design | Damaged lists of replicas let lost members start (7) | [Fixed](bugs/L31-no-list-passes-for-no-replicas.md) |
| Design | A forced start revives a program (8), or a client beside a damaged note (9) | Fixed: [8](bugs/X11-forced-start-revives-a-program.md), [9](bugs/X11-damaged-owed-orders.md) |
| Design | A refused promotion ends the replicas' reads (10) | [Fixed](bugs/H27-refused-promotion-ends-replicas-reads.md) |
| Design | `remove-client` misses a newer replica (11) | [Fixed](bugs/X12-remove-client-misses-a-newer-node.md) |
| Design | A new node has no archive (12) | [Fixed](bugs/H30-new-node-has-no-archive.md) |
| Design | A hung read of the receipt cache keeps a reader thread (13) | True by reading, and left. It loses nothing, and without that read the job would block on the same disk in its next step |
| Later | After an upgrade, `resume --lose-later-orders` drops a `disallow` from after `finalize-upgrade` | Tried, with the tester's script. Both barred senders stay barred. It is the case of [an earlier fix](bugs/X11-forced-start-after-an-upgrade.md) |
| Later | `revoke` goes by a clock | Reproduced with no leader, and [fixed](bugs/X13-revocation-goes-by-a-clock.md) |
| Later | After `accept-loss --period`, a cold start of snapshots ignores the archive | Tried, also with snapshots from seconds after the order. The start waits, and a forced one keeps every archived receipt |
| Later | A forced start trips over a gap that was given up | Tried, with a gap of 25 periods. It keeps every archived receipt |
| This check | An archive's head knows a replica that nobody else does | Reproduced, and [fixed](bugs/L31-unknown-replica-is-slow-to-call.md) |
| Later | A forced start forgets the halt that a head notes | Reproduced, and [fixed](bugs/L-forced-start-forgets-an-archived-halt.md) |
| Later | An order to drop write sets that is put back covers new blocks | [Fixed](bugs/L27-reinstated-thinning-covers-new-blocks.md), by reading |
| Later | Every store is past every log, and each node advises moving its data aside | Reproduced. [The advice is fixed](bugs/H27-every-store-is-past-every-log.md), and the wait is open |
| Later | A running node whose state is damaged holds up a cold start | Reproduced, and [open](bugs/H27-damaged-node-holds-up-a-cold-start.md) |
