# Journal

One file for each design decision: the problem, the options with their numbers, and what went wrong. Figures are as they
were when the decision was made, mostly on a busy machine. The current ones are in [docs/](../docs/performance.md).

A loser's code is under [experiments/](../experiments) or at the commit named. "Reasoned" means that it was never built.
"The trials" were throwaway programs, run before "the design", which is the plan that the work started from. Neither is in
this repository. Quillmark is the payment network that it was planned for: 30 million wallets and 400 GB of state.

Start with [main-job](main-job.md): the job, why it takes several machines, and where the bottleneck went.

| A payment's path | Decision |
|---|---|
| [pipeline](pipeline.md) | State machines and batches; a witness for every read; what the leader's time goes on |
| [warming](warming.md) | One warmer, a level at a time; a scout that steers clear of reverts; time limits |
| [programs](programs.md) | Trace a kind of call once, not every transaction; joined branches and long paths; why the result is exact |
| [stretches](stretches.md) | Code translated inside revm's frames, and digests from a hint's inputs, for calls without a program; why both are exact |
| [windows](windows.md) | One window for each sender, opened a stride at a time; measured costs; forward first, hint after |
| [parking](parking.md) | Nonces far behind a gap wait unwarmed; what keeps a bank and a narrow client behind |
| [overload](overload.md) | Replaced. The leader decides every refusal, by sender and weight |
| [rpc-server](rpc-server.md) | A server of our own on hyper, not jsonrpsee; reads kept away from payments |
| [load-balancer](load-balancer.md) | `latest` asks the leader, which proves that it leads, and a filter's id names its node |
| [second-tries](second-tries.md) | A balancer marks a request that it sends again, so that no second node refuses it falsely |
| [filter-cursors](filter-cursors.md) | A filter's node keeps only its cursor, and the node that is polled searches |
| [acknowledged-replies](acknowledged-replies.md) | A poll's changes are given up when TCP acknowledges the reply |
| [api-cost](api-cost.md) | HTTP without hyper; one budget for running calls too; freed memory goes back near the bound |
| [duplicates](duplicates.md) | A block names the gateway of each copy, so that equal bytes succeed once; claims did not |
| [arguments](arguments.md) | Our own readers for arguments, which follow geth, and refuse an unknown field only where ignoring it would mislead |
| [connections](connections.md) | A waiting payment holds up nothing on its connection, and outlives it |
| [sender-recovery](sender-recovery.md) | Four or eight signatures at once, with libsecp256k1 as the authority |
| [batch-signatures](batch-signatures.md) | The leader checks the keys that followers found with one sum, and a forgery passes once in 2^64 |
| [commit-path](commit-path.md) | Answering at the commit; copies while they are cheap, and a spare piece; what shorter timers buy |
| [relaying](relaying.md) | Followers take turns to forward a block, so the leader sends one copy |
| [follower-cost](follower-cost.md) | Replaced. Workers finish their own reads, and look keys up in groups |
| [stand-ins](stand-ins.md) | Replaced. A follower reads only the values that pick a key |
| [recipes](recipes.md) | Replaced. A follower finds most calls' keys by learnt formulas, without the EVM |
| [forwarding](forwarding.md) | Rounds, so that "refused" stays true across a failover |
| [hint-budget](hint-budget.md) | Replaced. Trust by follower and by position; when admission refuses |
| [flood](flood.md) | A follower whose keys are ignored is told to leave them out |
| [witnessed-hints](witnessed-hints.md) | Using a follower's reads without trusting them, and why that is sound |
| [execution](execution.md) | One EVM that is built once; coroutines, not retries, for cold keys |
| [executor-cost](executor-cost.md) | Replaced. Warmers pack values and rehearse for the executor, which runs at a higher priority |
| [tail-latency](tail-latency.md) | A failover's backlog is served, not shed; why a new leader was slow; the burst's spikes were the generator's |
| [scout](scout.md) | Scouts and lanes, for cold keys that a hot value picks |
| [claimed-fills](claimed-fills.md) | A fill that another node might repeat is claimed from a majority |
| [clients-and-quotas](clients-and-quotas.md) | Clients, roles and quotas |
| [deadlines](deadlines.md) | Deadlines and final answers |
| [feeds-that-resume](feeds-that-resume.md) | Feeds that resume |
| [follower-cpu](follower-cpu.md) | A follower's CPU |
| [one-read-witnesses](one-read-witnesses.md) | One read for a witness |
| [read-level](read-level.md) | A storm of cheap reads |

| The chain | Decision |
|---|---|
| [block-format](block-format.md) | A compact encoding under zstd, and what a block's hash covers |
| [state-commitment](state-commitment.md) | A lattice hash, not a Merkle trie |
| [history](history.md) | Old state from postings into write sets, not from versions |
| [apply-cost](apply-cost.md) | Cutting what every node pays for a block: hashes in lanes, prefetched writes, and wide merges |
| [sealing-cost](sealing-cost.md) | The same bytes for a third less: a lattice in the vectors' order, flat logs, and fewer page faults |
| [short-cuts-review](short-cuts-review.md) | An independent review of joins, settled sections, stretches, digests and retirement, and what planted bugs showed of their tests |
| [wrong-program](wrong-program.md) | Retire it everywhere and check its blocks; restoring to a block; the second generator |
| [audit](audit.md) | Followers execute the blocks again; correcting a wrong root; replay in parallel |
| [audit-coverage](audit-coverage.md) | Remembering which turns of the audit are left |
| [genesis-import](genesis-import.md) | Streaming a state that does not fit in memory |
| [split-check](split-check.md) | Checking a block in shares |
| [verified-position](verified-position.md) | A block is shown once its pass has committed |
| [batched-client-reads](batched-client-reads.md) | Clients' cold reads are made together |
| [confirmed-reads](confirmed-reads.md) | A read needs a second record |
| [slowest-share](slowest-share.md) | Every block waits for its slowest share |
| [what-halts-still-need](what-halts-still-need.md) | What halts still need |

| Replication | Decision |
|---|---|
| [consensus](consensus.md) | A Raft of our own without I/O, not openraft |
| [true-time](true-time.md) | Each node checks its clock against a majority; an empty block each idle second |
| [genesis](genesis.md) | What a genesis says is honoured or refused |
| [commit-quorum](commit-quorum.md) | Commit on the leader and four followers |
| [old-and-empty-disks](old-and-empty-disks.md) | No node trusts its disk after a start, nor the members that it names, and a damaged log is mended before it votes |
| [lost-and-removed-nodes](lost-and-removed-nodes.md) | A forced start names the lost and needs all the rest; a removed node falls silent for good; what no rule can detect |
| [bad-sectors](bad-sectors.md) | A file that fails a read is replaced from peers, and stays until then |
| [who-holds-an-id](who-holds-an-id.md) | The log names the one certificate that holds an id, and none for a removed one |
| [slow-leader](slow-leader.md) | A leader whose machine measures much worse than the others' hands over, whatever the traffic |
| [fittest-leader](fittest-leader.md) | The fittest machine leads, by a probe that traffic cannot move, and a starved follower fails `/health` |
| [block-log](block-log.md) | Plain appends, a footer in each segment, and no thread for the core |
| [returns](returns.md) | After an outage: a node that is cut off turns calls away, and a start finds its witness sums ready |
| [rejoin](rejoin.md) | Copy up to four followers' files, then start as an old disk |
| [guards](guards.md) | Prove that a node can be spared, and try a program before becoming it |
| [lost-history](lost-history.md) | Index old state again from the log, and mend a lost archive in place |
| [operations](operations.md) | An operator's certificate, restart in place, and backup as a rejoin |
| [cluster-state](cluster-state.md) | The cluster's own state |
| [formats-and-versions](formats-and-versions.md) | Formats that a later version can change |
| [recovery-machine](recovery-machine.md) | Start-up as a state machine |
| [typed-alarms](typed-alarms.md) | Alarms as a set of typed conditions |
| [key-rotation](key-rotation.md) | Rotating keys |
| [rolling-upgrades](rolling-upgrades.md) | Rolling upgrades |

| Storage | Decision |
|---|---|
| [storage-engine](storage-engine.md) | Immutable hash-sorted runs, not RocksDB |
| [small-store](small-store.md) | Flushes that do not sync, and filters that thin out, for a store short of memory |
| [readers](readers.md) | Each worker looks up a batch without locks, and finishes its own reads |
| [coherence](coherence.md) | A lease on a count of writes, so that no fill is stale |
| [eviction](eviction.md) | S3-FIFO that a flood of hints cannot steer; entries that hold a hash of their key |
| [memory](memory.md) | mimalloc on small pages, the cache on huge ones, and what a node takes beyond its cache |
| [disk-model](disk-model.md) | A clockless schedule that stands in for cloud volumes |
| [index-by-period](index-by-period.md) | The index leaves the store |
| [statement-index](statement-index.md) | What statements need from the index |
| [archive](archive.md) | History stored once |
| [backups](backups.md) | A backup is an archive with a head |
| [log-base](log-base.md) | The log gets a base |
| [old-history](old-history.md) | Answering for history that a node has dropped |
| [state-at-full-size](state-at-full-size.md) | The state at full size |
| [statements](statements.md) | What a page of a statement costs |

| Checking | Decision |
|---|---|
| [latency-budget](latency-budget.md) | A payment's time by stage, from sums that need no common clock |
| [benchmark](benchmark.md) | Presignatures, a model without an EVM, and how `pay` was calibrated |
| [realistic-workloads](realistic-workloads.md) | Five workloads frozen before any tuning; what a sender does after a refusal; a model that is saved between runs |
| [awkward-traffic](awkward-traffic.md) | Scenarios as rows of flags and conditions, what 0.2.0 does under them, and judging a success without a node's clock |
| [published-workloads](published-workloads.md) | `bundles` and `ticks`: other people's code without running its constructors, their models, and 0.2.0's figures; `clearing` and `vesting` |
| [fault-testing](fault-testing.md) | Judging real processes by the final chain, and the bugs that it found |
| [separate-machines](separate-machines.md) | The closing checks on nine machines: power cuts, slow leaders, an upgrade and a restore |
| [review](review.md) | What models that wrote none of the code found in it |
| [replaced-tests](replaced-tests.md) | Tests that were replaced after 0.4.0, and whether each is as strict |
| [test-queue](test-queue.md) | One queue and one build for the tests |
| [versions-compared](versions-compared.md) | 0.2.0, 0.3.0 and 0.4.0, side by side |
| [replaced-tests-of-redesigns](replaced-tests-of-redesigns.md) | An independent check of the tests that the redesigns replaced |
| [simulated-volumes](simulated-volumes.md) | The real log and recovery, on simulated volumes |
| [checks-on-nine-machines](checks-on-nine-machines.md) | Checked results on nine machines |
| [history-under-faults](history-under-faults.md) | An independent test of trimming, archives and feeds |
| [leader-arena](leader-arena.md) | An arena for a transaction's objects |
| [leader-cost](leader-cost.md) | The leader's CPU, again |
| [one-archive](one-archive.md) | A node's own volume becomes an archive of objects |
| [replicas](replicas.md) | The tree, a forced start from replicas, and what 30 and 100 cost |
| [sites](sites.md) | Sites' names, a preferred site, and why a far payment takes two or three round trips |
| [rules-that-change](rules-that-change.md) | Where a block's rules come from, and where the allowlist is |
| [containers](containers.md) | How a pod gets its folder, liveness, and what a real API server showed |
| [block-interval](block-interval.md) | The least time between blocks, and Ponder |
| [simulations](simulations.md) | What one `eth_simulateV1` may cost |
| [old-calls](old-calls.md) | Remembering the index's empty searches |
| [cost-of-going-live](cost-of-going-live.md) | What keys, quotas, deadlines and the statement index cost a payment |
| [paced-runs](paced-runs.md) | Why relayers' pools collapsed, and why runs of nonces now wait |
| [leader-without-clients](leader-without-clients.md) | The balancer drains the leader while it has two other nodes |
| [shorter-waits](shorter-waits.md) | Thirteen small changes to the check's wait and to CPU, and what most gain by themselves |
| [stalls](stalls.md) | The last stalls that a profile shows, and nine nodes on one machine against 0.4.0 |
| [polled-reads](polled-reads.md) | For its replicas' reads, a follower polls a majority of followers, and spares the leader |
| [scenarios-of-0.5.0](scenarios-of-0.5.0.md) | Floods, banks, relayers and the hints' failures, and two changes that showed no gain |
| [levelling-off](levelling-off.md) | Why the rate fell in an overload, and where its queue now stands |
| [larger-batches](larger-batches.md) | Why a hint cost twice what it should, and changes to the preparers that gained nothing |
| [smaller-buckets](smaller-buckets.md) | Three quarters of what a leader receives were other entries' tokens |
| [stored-nonces](stored-nonces.md) | Signatures over a stored nonce |
| [returning-memory](returning-memory.md) | Why CPU grew in a long peak, and how freed memory goes back |
| [stage-costs](stage-costs.md) | The log, votes, index and helper threads, each by itself |
| [lattice-on-followers](lattice-on-followers.md) | Why the lattice stays on the leader |
| [look-ups](look-ups.md) | Payments before reads, and receipts that have left memory |
| [account-tables](account-tables.md) | Recent transfers, sorted by account |
| [replacing-every-node](replacing-every-node.md) | What made replacements slow |
| [history-that-begins-later](history-that-begins-later.md) | Going on after old history is lost |
| [unseen-workloads-of-0.5.0](unseen-workloads-of-0.5.0.md) | Whether the gains carry over to Aave V3 and to forwarded ERC-1155 payments |
| [manual-of-0.5.0](manual-of-0.5.0.md) | The words, the pages that were split, and the figures that were taken again |
| [earlier-figures](earlier-figures.md) | The figures of 0.2.0 to 0.4.0 that the manual once had |
| [last-check-of-0.5.0](last-check-of-0.5.0.md) | The fault check, before replicas, sites and rules |
| [break-test-of-0.5.0](break-test-of-0.5.0.md) | An independent break test: six finds, and what held |
| [closing-check-of-0.5.0](closing-check-of-0.5.0.md) | The promises against a record of clients under faults, and the changed tests |

| The fixes of 0.6.0 | Decision |
|---|---|
| [storage-answers](storage-answers.md) | Storage answers has, lacks or unknown |
| [forced-terms](forced-terms.md) | Why each forced start has a higher term than all before it |
| [holders](holders.md) | Who may hold what a command gives up |
| [leads-about-answers](leads-about-answers.md) | What became of each lead about the core, the state, reads, the record and public bug reports |
| [leads-about-recovery](leads-about-recovery.md) | What became of each suspected loss in recovery, access and design |
| [shared-filters](shared-filters.md) | The members share each filter |
| [seeded-story](seeded-story.md) | A ledger's life, drawn from a seed |
| [leads-about-archives](leads-about-archives.md) | What became of each lead about archives and backups |
| [cost-of-0.6.0](cost-of-0.6.0.md) | What the fixes of 0.6.0 cost |

## 0.7.0

| Entry | Decision |
|---|---|
| [time-on-nine-machines](time-on-nine-machines.md) | Where the time goes, against 0.6.0 on the same machines |
| [leader-split](leader-split.md) | Admission and the executor exchange batches; what is left before admission has a thread |
| [way-to-the-proposal](way-to-the-proposal.md) | Timers that follow the leader's line: each one's wait and CPU, and why a hint still takes 8 ms |
| [slices](slices.md) | The executor runs only what can have changed since the worker |
| [follower-passes](follower-passes.md) | A follower's passes over a block, its checks' hashes and the heir's cache, and why a quarter was missed |
| [warmed-calls](warmed-calls.md) | Calls and estimates get their keys from the warmer, which is the one finder of keys |
| [door](door.md) | Refusing before a sender is known, without undoing the leader's rule; timing the API's queue |
| [growing-sums](growing-sums.md) | Finer sums are built beside the old ones, and members take turns by claims that lapse |
| [compulsory-sums](compulsory-sums.md) | A node serves only with sums, and asks no peer for a value |
| [every-block-is-checked](every-block-is-checked.md) | `audit_share`, the second audit and `history_blocks` are deleted |
| [end-of-version-5](end-of-version-5.md) | An old cluster rises to 6 by one entry, and serves nobody before |
| [fault-model](fault-model.md) | Which known issues are limits, and why |
| [benchmark-budget](benchmark-budget.md) | A wait divided by one clock; libraries' calls; senders that try again |
| [ageing-benchmark](ageing-benchmark.md) | Ageing a store in minutes, and where the cache's alarm is set |
| [break-test-of-0.7.0](break-test-of-0.7.0.md) | What an independent tester tried on these changes, and what broke |
| [replaced-tests-of-0.7.0](replaced-tests-of-0.7.0) | Each replaced test and script, with its replacement |

## Bugs

One file for each bug that was found in 0.3.0 or since. The classes: **L**, the ledger or its backup is lost or corrupted; **W**, a client is told something false;
**X**, one client or node can stop or exhaust the cluster; **H**, a crash, a hang or a lasting refusal; **P**, another broken promise; **S**, a fault of size or age; **V**, a result that only the leader computed; **T**, a weakened test or figure.
The testers were models, and their scripts are not in this repository. [What 0.4.0's fixes cost](cost-of-0.4.0.md) was timed for all together.

The table is as of 0.5.0. Later bugs are in [the same folder](bugs), with names that begin with their class. [The known issues](../docs/known-issues.md) say which are open now.

| Class | Bug | State |
|---|---|---|
| L1 | [Witness sums described blocks that a forced start had given up](bugs/L1-sums-of-given-up-blocks.md) | Fixed |
| L2 | [A store of a given-up history was opened over the new history's log](bugs/L2-store-of-another-history.md) | Fixed |
| L3 | [Further damage hid an unreadable last write](bugs/L3-damage-hides-a-lost-write.md) | Fixed |
| L4 | [One flipped bit at the end of a term cost the whole next term](bugs/L4-forced-start-drops-a-term.md) | Fixed |
| L5 | [A forced start gave entries up after any failed attempt](bugs/L5-forced-start-gives-up-after-any-failure.md) | Fixed |
| L6 | [A node id went to two machines](bugs/L6-one-id-for-two-machines.md) | Fixed |
| L7 | [Two clusters with one archive folder overwrote each other's log](bugs/L7-shared-archive.md) | Fixed |
| L8 | [Log repair kept records that never committed](bugs/L8-repair-keeps-foreign-records.md) | Fixed |
| L8 | [Mending spliced a stale segment's dead end under a later term](bugs/L8-stale-segment-is-spliced.md) | Fixed |
| L9 | [A backup succeeded without receipted blocks](bugs/L9-backup-lacks-receipts.md) | Fixed |
| L10 | [A flipped bit in a backup passed `verify`, and `restore` dropped blocks](bugs/L10-damaged-backup-verifies.md) | Fixed |
| L11 | [After a rollback, `backup` spoilt the earlier backup](bugs/L11-backup-spoils-the-only-copy.md) | Fixed |
| L12 | [A power cut soon after deployment lost the cluster](bugs/L12-power-cut-after-deploying.md) | Fixed |
| L13 | [Copying a log erased the signs of an unused or old disk](bugs/L13-copying-hides-an-old-disk.md) | Fixed |
| L14 | [A restore that was copied over the old folders was undone](bugs/L14-restore-over-old-folders.md) | Fixed |
| L15 | [A backup that spanned a halt restored the wrong block as sound](bugs/L15-halt-during-a-backup.md) | Fixed |
| L16 | [`clear-halt` passed over a member at another block](bugs/L16-clear-halt-passes-over-a-member.md) | Fixed |
| L17 | [A forced start took a rival branch, and kept no copy of what it cut](bugs/L17-forced-start-takes-a-rival.md) | Fixed |
| L18 | [Four old folders and one empty disk started without receipted blocks](bugs/L18-old-folders-and-one-empty-disk.md) | Partly fixed |
| L19 | [A wrong block is receipted, and mostly never noticed](bugs/L19-wrong-block-goes-unnoticed.md) | Partly fixed |
| L | [After a failed read, `backup` deleted the earlier backup's sound files](bugs/L-backup-deletes-sound-parts.md) | Fixed |
| L | [A backup took blocks that the cluster had given up](bugs/L-backup-takes-given-up-blocks.md) | Fixed |
| L | [Damage to `data/alarm` on every node lifts a halt](bugs/L-damage-lifts-a-halt.md) | Fixed |
| L | [The next run took over a write whose sync had failed](bugs/L-failed-sync-is-taken-over.md) | Fixed |
| L | [A former leader audited its own wrong block](bugs/L-former-leader-audits-itself.md) | Fixed |
| L | [A lost node's audit counted for blocks that it never saw](bugs/L-lost-node-vouches-for-other-blocks.md) | Fixed |
| L | [A crash in the audit's first seconds hid a wrong block, which then had no cure](bugs/L-missed-block-has-no-cure.md) | Fixed |
| L | [A new archive folder never got the old one's files](bugs/L-new-archive-stays-empty.md) | Fixed |
| L | [From an old roster, `resume --lost` skipped the guard against a fork](bugs/L-old-roster-skips-the-fork-guard.md) | Fixed |
| L | [A read fault that passed cost the only sound copies of receipted blocks](bugs/L-passing-fault-blanks-the-only-copies.md) | Fixed |
| L | [A deployment that was run twice erased the chain](bugs/L-second-deployment-erases-the-chain.md) | Fixed |
| L | [An archive that was away for seconds was forgotten, and then overwritten](bugs/L-stand-in-forgets-the-old-file.md) | Partly fixed |
| L | [A forced mend replaced committed entries with a rival's](bugs/forced-mend-replaces-committed-entries.md) | Fixed |
| L | [A cut-off minority advised a forced start, which forked the chain](bugs/forced-start-beside-a-working-majority.md) | Fixed |
| L | [A restored cluster's first folders passed for sound disks](bugs/restored-folders-pass-for-sound.md) | Fixed |
| L | [A deposed leader's uncommitted end was put under a store that had lost its log](bugs/rival-tail-under-a-store.md) | Fixed |
| L | [A stale sealed segment with equal counts was trusted, or ended the node](bugs/stale-segment-with-equal-counts.md) | Fixed |
| L | [A cold start slipped in between a copying node's polls](bugs/L-cold-start-between-two-polls.md) | Fixed |
| L | [A stale draft hid a lost last write](bugs/L-stale-draft-hides-a-lost-write.md) | Fixed |
| L | [An unused folder copied a log, and passed for a sound disk](bugs/L-unused-folder-copies-unmarked.md) | Fixed |
| L20 | [A volume that was mounted late was overwritten with a shorter log](bugs/L20-late-volume-is-overwritten.md) | Fixed |
| L21 | [A sync that had failed was tried again, and believed](bugs/L21-failed-sync-is-believed.md) | Fixed |
| L22 | [A backup to a URL stayed on the local disk](bugs/L22-url-is-taken-for-a-folder.md) | Fixed |
| L23 | [A halt was forgotten if every alarm file was damaged and a majority was emptied](bugs/L23-halt-is-forgotten.md) | Fixed |
| L | [A closed cluster's folder, deployed again, did not count as an empty disk](bugs/L-closed-clusters-folder-passes-for-used.md) | Fixed |
| L | [Exchanging every disk in turn lost the oldest blocks](bugs/L-disks-exchanged-before-history-is-copied.md) | Fixed |
| W1 | [A node that is not current answered from its own head](bugs/W1-stale-node-answers-as-if-current.md) | Fixed |
| W2 | [viem gave ten receipts for ten equal payments, of which one was made](bugs/W2-ten-receipts-for-one-payment.md) | Partly fixed |
| W3 | [ethers and web3.py threw "try another" for a payment that was made](bugs/W3-trivial-read-fails-beside-a-payment.md) | Partly fixed |
| W4 | [Through HAProxy, a payment that was applied got error 5](bugs/W4-balancers-retry-denies-a-payment.md) | Fixed |
| W5 | [`forewarn pay` advised paying twice, and the manual's example threw for a payment that was made](bugs/W5-advice-that-pays-twice.md) | Fixed |
| W6 | [`forewarn pay --value 1.000_000ether` paid 0.1 ether](bugs/W6-pay-misreads-an-amount.md) | Fixed |
| W7 | [`callTracer` showed a reverted payment's logs, and a self-destruct with no addresses](bugs/W7-call-traces.md) | Fixed |
| W8 | [A filter whose node was removed or stuck gave `[]` for ever](bugs/W8-filter-of-a-stuck-node.md) | Fixed |
| W9 | [A poll that was sent again skipped logs](bugs/W9-poll-loses-its-changes.md) | Fixed |
| W10 | [Valid payments were refused while their sender's next nonce was unknown](bugs/W10-refusals-for-an-unknown-nonce.md) | Fixed |
| W11 | [Equal bytes succeeded twice at a node that was briefly held up](bugs/W11-second-success-after-a-brief-hold-up.md) | Fixed |
| W12 | [A genesis balance or nonce of zero on one line and something else on another was no conflict](bugs/W12-genesis-zero-is-no-conflict.md) | Fixed |
| W | [Viem dropped a batch of polls, and its watchers stopped or lost events](bugs/W-batch-of-polls-is-dropped.md) | Partly fixed |
| W | [A busy viem client times out on a poll's reply, repeats the poll, and loses its events](bugs/W-busy-viem-client-repeats-a-poll.md) | Open |
| W | [A poll that is read on a closing WebSocket is given again](bugs/W-closing-websocket-repeats-changes.md) | Fixed |
| W | [A node that was not current estimated gas from its own head](bugs/W-estimate-from-an-old-head.md) | Fixed |
| W | [Ethers' polling listeners hear each event several times](bugs/W-ethers-polling-repeats-events.md) | Open |
| W | [`eth_fillTransaction` gave too little gas to a contract that reads the gas price](bugs/W-fill-estimates-at-no-price.md) | Fixed |
| W | [After a forced start, a filter skipped the new blocks with no error](bugs/W-filter-skips-blocks-after-a-forced-start.md) | Fixed |
| W | [`cast` was told "did not take the transaction; try another" of a payment that was made](bugs/W-library-repeats-a-payment.md) | Fixed |
| W | [A web3.js listener with a `fromBlock` lost or repeated events as it began](bugs/W-listener-from-a-block-leaves-a-gap.md) | Fixed |
| W | [A node that was cut off during a forced start answered from the given-up blocks as if it were current](bugs/W-lost-node-passes-for-current.md) | Fixed |
| W | [Two nodes, or two spellings, gave equal payments equal bytes](bugs/W-nodes-fill-in-equal-bytes.md) | Fixed |
| W | [A node that returned on an old copy of its folder made its filters repeat changes](bugs/W-old-folder-repeats-changes.md) | Fixed |
| W | [`cast send` failed with "ask another" for a payment that was made](bugs/W-receipt-of-an-unapplied-block.md) | Fixed |
| W | [Any reset of a connection gave up its poll's changes](bugs/W-reset-passes-for-a-receipt.md) | Partly fixed |
| W | [`resume --lost` said that blocks were given up, when none were](bugs/W-resume-names-an-earlier-loss.md) | Fixed |
| W | [A second try succeeded at a node that had restarted, beside its equal](bugs/W-second-try-succeeds-after-a-restart.md) | Fixed |
| W | [Through HAProxy, two equal payments both succeeded beside a frozen node](bugs/W-second-try-succeeds-twice.md) | Fixed |
| W | [Through HAProxy, equal payments both succeeded at a node whose clock was behind](bugs/W-slow-clock-hides-a-hold-up.md) | Fixed |
| W | [A trace of the top call gave a log another's index](bugs/W-top-call-log-index.md) | Fixed |
| W13 | [A halted node went on serving state that it knew to be wrong](bugs/W13-halted-node-serves-a-wrong-balance.md) | Fixed |
| W14 | [A listener from a past block missed events, heard them twice, or heard new ones first](bugs/W14-listener-from-a-past-block.md) | Fixed |
| W15 | [Behind a balancer that stamps no health checks, two equal payments both succeeded](bugs/W15-stamps-with-no-health-check.md) | Fixed |
| W16 | [An estimate said `execution reverted` for a call that some limit would pay for](bugs/W16-estimate-steps-over-the-limits-that-work.md) | Fixed |
| W17 | [A poll that was aborted during its reply lost its changes in silence](bugs/W17-aborted-poll-loses-its-changes.md) | Fixed |
| X1 | [A removed node's keys could read the chain and stop the cluster](bugs/X1-removed-keys-still-work.md) | Fixed |
| X2 | [Early nonces, sent once, made the leader refuse every payment](bugs/X2-early-nonces-fill-the-leader.md) | Fixed |
| X3 | [Pipelined `GET /metrics` took a node to 3.5 GB](bugs/X3-pipelined-metrics-escape-the-budget.md) | Fixed |
| X4 | [Valid calls took nodes past their memory bound](bugs/X4-calls-pass-the-memory-bound.md) | Fixed |
| X5 | [Work that was not charged let one sender stall all payments](bugs/X5-work-that-is-not-charged.md) | Fixed |
| X6 | [One follower's hints could exhaust the leader](bugs/X6-one-followers-hints.md) | Fixed |
| X7 | [A payment shaped like a log record kept a node down](bugs/X7-shaped-payment-keeps-node-down.md) | Partly fixed |
| X8 | [Silent connections aborted a node that had a thread limit](bugs/X8-silent-connections-abort-a-node.md) | Fixed |
| X | [A late turn of the audit opened a second store, outside the cache](bugs/X-genesis-opened-outside-the-cache.md) | Fixed |
| X | [A limit on tasks that passed still ended a node](bugs/X-thread-that-cannot-start.md) | Fixed |
| H1 | [A leader that could not read its disk went on leading](bugs/H1-leader-cannot-read.md) | Fixed |
| H2 | [A leader that is heard but cannot commit never left](bugs/H2-leader-that-cannot-commit.md) | Fixed |
| H3 | [A function stayed slow for good after a dozen costly calls](bugs/H3-function-stays-slow.md) | Fixed |
| H4 | [One slow or full disk kept the cluster down after a stop](bugs/H4-one-disk-blocks-a-cold-start.md) | Fixed |
| H5 | [A node asked one bad or near donor for ever](bugs/H5-one-donor-for-ever.md) | Fixed |
| H6 | [A cold start waited for one member's whole copy](bugs/H6-cold-start-waits-for-a-copy.md) | Fixed |
| H6 | [A kill during a seal made every disk count as lost](bugs/H6-crash-in-a-seal.md) | Fixed |
| H6 | [A node that had lost its log waited for a removed node](bugs/H6-lost-log-waits-for-a-removed-node.md) | Fixed |
| H7 | [Damaged footers, a lost archive, and files that go missing](bugs/H7-footers-and-missing-files.md) | Fixed |
| H7 | [An old log under a newer store never recovered](bugs/H7-old-log-under-a-newer-store.md) | Fixed |
| H8 | [Failed syncs ended a node](bugs/H8-failed-sync-ends-node.md) | Fixed |
| H8 | [A restart in place could abort the node](bugs/H8-restart-in-place-aborts.md) | Fixed |
| H9 | [A hung archive stopped a node's other reads](bugs/H9-hung-archive.md) | Fixed |
| H9 | [A stalled reader of a node's log hung the node](bugs/H9-stalled-log-reader.md) | Fixed |
| H10 | [`replace-node` by an existing member shrank the cluster](bugs/H10-member-passes-for-a-replacement.md) | Fixed |
| H10 | [`remove-node` and `restart` counted nearly full disks and wrong clocks as able](bugs/H10-weak-members-count-as-able.md) | Fixed |
| H11 | [`restart`'s trial passed what then ended the node](bugs/H11-restart-trial.md) | Fixed |
| H12 | [A full or read-only volume, or one bad record, blocked every restore](bugs/H12-backup-cannot-be-restored.md) | Fixed |
| H13 | [Witnesses fell off as the store's runs piled up](bugs/H13-witnesses-fall-off.md) | Fixed |
| H14 | [Valid calls were refused on an idle or calm cluster](bugs/H14-valid-calls-refused-when-calm.md) | Partly fixed |
| H15 | [A cut-off node kept every call for its whole timeout](bugs/H15-cut-off-node-keeps-calls.md) | Fixed |
| H16 | [Large filter answers were dropped between healthy nodes](bugs/H16-large-polls-end-filters.md) | Fixed |
| H17 | [Through HAProxy, calls and WebSockets stayed on a dead node, and large requests were not retried](bugs/H17-balancer-waits-on-a-dead-node.md) | Fixed |
| H18 | [Cheap transfers with much gas wait up to 1.2 s, and the 8 s sweep may hide a lost job](bugs/H18-cheap-transfers-wait-and-lost-jobs.md) | Partly fixed |
| H18 | [The pile of a short cut shuts newcomers out, and an HTTP bank fills its connections](bugs/H18-pile-after-a-short-cut.md) | Partly fixed |
| H18 | [An unmounted archive, a failed read, and a state that outgrows its buckets](bugs/H18-storage-limits.md) | Fixed |
| H | [After an abandoned forced start, one bad sector kept the cluster down](bugs/H-abandoned-force-keeps-cluster-down.md) | Fixed |
| H | [One archive that was away at a start kept the whole cluster down](bugs/H-archive-away-keeps-cluster-down.md) | Partly fixed |
| H | [A bad sector that the archiver met was never repaired](bugs/H-archiver-meets-a-bad-sector.md) | Fixed |
| H | [Auditing every block delays payments](bugs/H-audit-delays-payments.md) | Partly fixed |
| H | [One damaged follower failed every backup](bugs/H-backup-keeps-an-unsound-donor.md) | Fixed |
| H | [A log file with a bad sector in its footer gives none of its sound records](bugs/H-bad-sector-in-a-footer.md) | Fixed |
| H | [A bad sector in `data/alarm` ends every start of its node](bugs/H-bad-sector-in-the-alarm.md) | Fixed |
| H | [HAProxy closed the WebSockets of nodes that were only behind, or briefly leaderless](bugs/H-balancer-cuts-sockets-of-live-nodes.md) | Fixed |
| H | [HAProxy gave up when four of nine nodes died together](bugs/H-balancer-gives-up-at-four-dead-nodes.md) | Fixed |
| H | [A call hung for 65 s if its node's machine was reset and came straight back](bugs/H-balancer-waits-on-a-reset-machine.md) | Fixed |
| H | [H-batch: ethers' nonce manager gets valid payments refused, and then never pays again](bugs/H-batch-waits-for-itself.md) | Open |
| H | [`restart` took a node into a cache that its machine could not hold](bugs/H-cache-larger-than-memory.md) | Fixed |
| H | [A second `cp -r` of the first folders stopped the cluster for good](bugs/H-copy-in-place-stops-the-cluster.md) | Fixed |
| H | [A smart account that creates a contract stalled its next transaction](bugs/H-created-contract-moves-a-nonce.md) | Fixed |
| H | [A newcomer refused to start if its log had a volume of its own](bugs/H-empty-volume-passes-for-leftovers.md) | Fixed |
| H | [One failed read of the genesis record ended a start](bugs/H-failed-read-ends-a-start.md) | Fixed |
| H | [Twice the fee is not enough for a payment that viem has had filled in](bugs/H-filled-fee-outgrows-a-tight-budget.md) | Fixed |
| H | [A node with a full disk and a bad sector keeps a cold cluster down](bugs/H-full-disk-with-a-bad-sector.md) | Fixed |
| H | [A follower that had lost only its link for transactions passed `/health`](bugs/H-healthy-without-a-gateway-link.md) | Fixed |
| H | [An archive that hung under the archiver passed for the node's own disk](bugs/H-hung-archive-passes-for-the-disk.md) | Fixed |
| H | [An emptied node that started on a full or read-only volume was later refused its own data](bugs/H-keys-are-never-noted.md) | Fixed |
| H | [A leader that cannot read its archive leaves a returning follower behind](bugs/H-leader-cannot-read-its-archive.md) | Fixed |
| H | [A leader that no follower could hand a payment to stayed in office](bugs/H-leader-that-gets-no-payments.md) | Partly fixed |
| H | [After many elections, one flipped bit kept a node down for minutes](bugs/H-many-terms-keep-a-node-down.md) | Fixed |
| H | [Before Osaka, a quick MODEXP was refused under traffic](bugs/H-modexp-refused-under-traffic.md) | Fixed |
| H | [A newcomer with a full disk blocked every change of members](bugs/H-newcomer-that-cannot-store.md) | Fixed |
| H | [A node with a wrong store and a damaged alarm file needs room for two stores](bugs/H-no-room-beside-a-wrong-store.md) | Fixed |
| H | [After a second copy by root, a node could not replace its store](bugs/H-roots-second-copy-blocks-a-repair.md) | Fixed |
| H | [No election ended while it needed the vote of a slow disk](bugs/H-slow-votes-come-too-late.md) | Fixed |
| H | [Archived files that came back were never read again](bugs/H-stand-in-hides-an-untagged-file.md) | Fixed |
| H | [A power cut soon after a folder was copied again keeps its node from starting](bugs/H-torn-packing-list.md) | Fixed |
| H | [With one follower down and one link cut, some blocks were never audited](bugs/H-turns-that-are-nobodys.md) | Fixed |
| H | [Two `restart` commands at once stopped a cluster that had a member down](bugs/H-two-restarts-stop-the-cluster.md) | Fixed |
| H | [One node that can read nothing of its log holds up a cold start](bugs/H-unreadable-log-volume.md) | Open |
| H | [`verify` passed a backup that `restore` refused](bugs/H-verify-passes-what-restore-refuses.md) | Fixed |
| H | [`add-node` counted on a newcomer with a wrong clock, and stopped all payments](bugs/H-weak-newcomer-stops-payments.md) | Fixed |
| H | [The listeners of ethers and web3.js fall silent when their node stops](bugs/H-websocket-listeners-go-quiet.md) | Open |
| H | [A full disk's unstored entries kept a restarted cluster down](bugs/full-disks-unstored-end.md) | Fixed |
| H | [A backup failed after each part that took 30 s to check](bugs/operator-4-slow-volume-fails-every-backup.md) | Fixed |
| H | [A crash during a truncation cost a sound disk its vote](bugs/H-crash-in-a-truncation-costs-the-vote.md) | Fixed |
| H | [A file was blanked after its sectors had healed](bugs/H-healed-file-is-blanked.md) | Fixed |
| H | [A power cut brought back the mark of an emptied disk](bugs/H-power-cut-brings-back-the-emptied-mark.md) | Fixed |
| H | [Four starts that waited for ever](bugs/H-starts-that-wait-for-each-other.md) | Fixed |
| H | [A member that one node had not heard counted as away, and a tolerated cold start waited](bugs/H-unheard-member-counts-as-away.md) | Partly fixed |
| H | [Busy nodes took every aio context, so nothing else on the machine could start](bugs/H-workers-take-every-aio-context.md) | Fixed |
| H20 | [With a huge `history_blocks`, a backup ended one node after another](bugs/H20-huge-setting-ends-a-donor.md) | Fixed |
| H22 | [Two errors named no remedy, or the wrong one](bugs/H22-errors-name-the-wrong-remedy.md) | Fixed |
| H | [A bad sector where the log must write next stops that node's writes](bugs/H-bad-sector-at-the-logs-end.md) | Fixed |
| H | [A call waits out its timeout at a node that has left](bugs/H-call-waits-at-a-damaged-node.md) | Fixed |
| H | [H: one flipped bit in the only archive's id ended archiving for good](bugs/H-lost-id-ends-archiving.md) | Fixed |
| H | [One call has every leader's block withdrawn, or ends every checker](bugs/H-one-call-pauses-payments-again-and-again.md) | Fixed |
| H | [A call that is brief on the leader holds up the chain on its checker](bugs/H-repeated-hash-holds-up-the-chain.md) | Fixed |
| H | [A trimmed node kept a store that it had found wrong](bugs/H-trimmed-node-keeps-a-wrong-store.md) | Fixed |
| P1 | [`status` exited 0 while restarted members were cut off](bugs/P1-status-with-members-cut-off.md) | Fixed |
| P2 | [`restart` kept the old program behind a symbolic link](bugs/P2-restart-behind-a-link.md) | Fixed |
| P3 | [ethers' `contract.on` never fired again after `forewarn restart`](bugs/P3-filters-die-at-a-restart.md) | Fixed |
| P4 | [A cluster whose host names are IPv6 only never started](bugs/P4-ipv6-host-names.md) | Fixed |
| P5 | [`verify` as root locked the service out](bugs/P5-verify-as-root.md) | Fixed |
| P6 | [A wrong clock on the heir kept a slow leader in office](bugs/P6-heir-with-a-wrong-clock.md) | Fixed |
| P7 | [A read at `pending` waited 5 s twice](bugs/P7-pending-read-waits-twice.md) | Fixed |
| P8 | [With every follower's store hung, all fail `/health` together](bugs/P8-all-followers-fail-health.md) | No bug |
| P9 | [A repeat can get `undated` with no fault, and no equal call succeeds if one timed out](bugs/P9-repeats-get-neither-answer.md) | Partly fixed |
| P10 | [A build from outside the source's folder lost the memory bound](bugs/P10-build-loses-the-allocators-flag.md) | Fixed |
| P11 | [The manual named deadlines, and contradicted itself in 16 places](bugs/P11-documents-contradict-each-other.md) | Fixed |
| P12 | [Six small things, each seen once](bugs/P12-small-things.md) | Partly fixed |
| P | [A backup kept a genesis from each donor](bugs/P-backup-keeps-every-genesis.md) | Fixed |
| P | [`verify` and `replay` copied the state onto the system's volume](bugs/P-check-fills-the-system-volume.md) | Fixed |
| P | [Repeats are `undated` for a minute after a balancer's clock is set back](bugs/P-clock-set-back.md) | Open |
| P | [Each poll of a removed node's filter took 5 s](bugs/P-filters-of-a-removed-node.md) | Partly fixed |
| P | [A genesis with two `alloc` sections silently lost the first one's accounts](bugs/P-genesis-section-given-twice.md) | Fixed |
| P | [A poll whose client had shut only its sending side got no reply](bugs/P-half-closed-polls.md) | Partly fixed |
| P | [After an interrupted `restart`, its node never counted again](bugs/P-interrupted-restart-leaves-a-node-weak.md) | Fixed |
| P | [HAProxy does not send a request of over 60 KB to another node when its own dies](bugs/P-large-request-is-not-tried-again.md) | Open |
| P | [From an old roster, `remove-node` removed the wrong machine, and other commands found no leader](bugs/P-old-roster-and-no-leader.md) | Fixed |
| P | [Folders and backups of 0.3.0 with a very long or short `idle_timeout` were refused](bugs/P-old-settings-are-refused.md) | Fixed |
| P | [A refused permission passed for a full disk](bugs/P-permission-passes-for-a-full-disk.md) | Fixed |
| P | [HAProxy crashed when `-sf` replaced it, with the shipped file](bugs/P-reload-crashes-the-balancer.md) | Fixed |
| P | [A newcomer with data that was removed while down was never told](bugs/P-removed-newcomer-is-never-told.md) | Fixed |
| P | [`replace-node` refuses a dead founder of a cluster that grew to an even size](bugs/P-replace-after-growth.md) | Fixed |
| P | [A replacement on its predecessor's host blocked every other addition](bugs/P-replacement-blocks-other-changes.md) | Fixed |
| P | [`restart` from an old roster left newer members out, and exited 0](bugs/P-restart-leaves-new-members-out.md) | Fixed |
| P | [An id that the roster had retired stayed a member that no command could see](bugs/P-retired-id-is-a-member.md) | Fixed |
| P | [After a power cut, repeats of old payments got `undated`](bugs/P-settled-is-lost-in-a-power-cut.md) | Fixed |
| P | [Three small faults of the archive and the scrub](bugs/P-storage-small-things.md) | Fixed |
| P | [The range that `eth_getLogs` suggested was too large for viem](bugs/P-suggested-range-too-large-for-viem.md) | Fixed |
| P | [A second backup copied all state again](bugs/operator-3-second-backup-copies-all-state.md) | Fixed |
| P | [An interrupted check pinned a store's files](bugs/operator-6-interrupted-check-pins-the-store.md) | Fixed |
| P | [A `--state` of only a line end made a chain without the accounts](bugs/operator-7-blank-state-is-imported.md) | Fixed |
| P | [A flipped bit in a backup's `notes.json` passed `verify`](bugs/operator-8-damaged-notes-pass-verify.md) | Fixed |
| P | [viem's estimate used up the payment that followed it](bugs/P-estimate-uses-up-its-payment.md) | Partly fixed |
| P | [A starved node called a late repeat `undated`, 4 s after it had caught up](bugs/P-undated-on-a-starved-node.md) | Partly fixed |
| P | [Dropped write sets ended the checks of an archive, and thinning could stick](bugs/P-thin-archives-cannot-be-checked.md) | Fixed |
| P13 | [Tools did not know the words of some errors](bugs/P13-words-of-errors.md) | Partly fixed |
| P | [A node that had rejoined called late repeats `undated`](bugs/P-undated-after-a-rejoin.md) | Fixed |
| T1 | [The test of a duplicate across a restart accepted a second success](bugs/T1-restart-test-took-a-second-success.md) | Fixed |
| T2 | [The judge excused `undated` for far longer than the manual](bugs/T2-judge-excused-undated.md) | Fixed |
| T3 | [No script ran `a_retired_call_is_not_left_to_a_preparer`](bugs/T3-test-that-never-ran.md) | Fixed |
| T4 | [The planted stale fill and the planted uncommitted refusal were not run](bugs/T4-planted-bugs-left-out.md) | Fixed |
| T5 | [The HTTP bank and the uncapped flood had left their scenarios](bugs/T5-scenarios-eased.md) | Partly fixed |
| T6 | [Measured misses left the manual with no new run](bugs/T6-misses-dropped.md) | Fixed |
| T | [A test took a copy that catches up for one that replaces a file](bugs/T-late-node-copies-to-catch-up.md) | Fixed |
| T | [The client tests of late repeats raced a follower](bugs/T-late-repeats-race-a-follower.md) | Partly fixed |
| T | [A test refused a node threads before it had its link to the leader](bugs/T-limit-comes-before-a-link.md) | Fixed |
| T | [After an election, a client test hung two nodes' disks](bugs/T-one-flag-hangs-two-disks.md) | Fixed |
| T | [The test of half-sent messages raced its own request for the last room](bugs/T-probe-takes-the-last-room.md) | Fixed |
| T | [A test took a follower's receipt for a sign that its log had the block](bugs/T-receipt-before-the-followers-log.md) | Fixed |
| T | [Tests took every node's segments to end in the same places](bugs/T-segments-end-in-different-places.md) | Fixed |
| T | [The test of a slow copy in place had to win a race](bugs/T-slow-copy-test-raced.md) | Fixed |
| T | [Tests that fixes had made weaker](bugs/T-tests-eased-by-fixes.md) | Fixed |
| T | [Thirty-two tests at once can come near the machine's limits](bugs/T-tests-near-the-machines-limits.md) | Fixed |
| T | [The test of a trace's memory limit raced the trace's time limit](bugs/T-trace-races-its-time-limit.md) | Fixed |
| T7 | [Narrowed tests, and expected failures that proved little](bugs/T7-narrowed-tests-of-recovery.md) | Fixed |
| T | [In the simulation, a forced start rewrote the settings of added nodes](bugs/T-forced-start-rewrites-simulated-settings.md) | Fixed |
| T | [An early election left a planted fault with nothing to spoil](bugs/T-early-election-plants-nothing.md) | Fixed |
| T | [An early nonce was refused sooner than the recorder allows](bugs/T-early-nonce-is-refused-sooner.md) | Fixed |
| S2 | [A rejoin threw its copy away when the donor restarted](bugs/S2-rejoin-starts-over.md) | Fixed |
| S4 | [The gauges of room missed the log's volume and the archive's](bugs/S4-gauges-miss-a-volume.md) | Fixed |
| S1 | [A state that outgrew its cache lost its witnesses in silence, and then its filters](bugs/S1-witnesses-end-in-silence.md) | Fixed |
| V2 | [The audit fell behind, and waited for a node of another history](bugs/V2-audit-falls-behind.md) | Fixed |
| short | [A valid 90-day certificate took a node out](bugs/short-certificates.md) | Fixed |
| long | [A long copy came from one donor, although others ran](bugs/long-copy-from-one-donor.md) | Fixed |
| muster | [Old founders mustered before a later member had noticed that its leader was gone](bugs/muster-outruns-a-silent-member.md) | Fixed |
| renewal | [A renewal beside `replace-authority` locked nodes out](bugs/renewal-during-a-replacement.md) | Fixed |
| H | [A follower that was far behind went on taking payments](bugs/H-late-follower-takes-payments.md) | Fixed |
| H | [Each removal refused payments](bugs/H-removal-refuses-payments.md) | Fixed |
| H23 | [HAProxy 3 left a large request unanswered, HAProxy ran as root, and a partial nice limit turned priorities over](bugs/H23-haproxy-3-and-nice-limits.md) | Fixed |
| L | [A forced start gave up blocks that an archive held](bugs/L-forced-start-ignores-the-archive.md) | Fixed |
| P | [Old repeats got `undated` after the upgrade from 0.4.0, and after a forced start](bugs/P-undated-after-the-upgrade.md) | Fixed |
| T | [The state tests' clock outran the disk](bugs/T-state-tests-outrun-the-disk.md) | Fixed |
| W | [A wrong store was believed by a node with no sums](bugs/W-wrong-store-without-sums.md) | Fixed |
| H | [The manual's install from a git URL could not build](bugs/install-from-git-stops.md) | Fixed |
| W | [A late node refused a paid transaction by the old rules](bugs/late-node-refuses-by-old-rules.md) | Fixed |
| H | [An oversized payment was told to retry](bugs/oversized-payment-told-to-retry.md) | Fixed |
| H | [A source's new key ended its replicas' sessions](bugs/renewal-ends-a-replicas-session.md) | Fixed |
| L | [A replica dropped history that only the members had](bugs/replica-trims-on-a-members-word.md) | Fixed |
| H | [A member whose peers had all changed restarted for ever](bugs/restarts-outrun-the-new-members.md) | Fixed |
| H | [A restore from a node's volume needed shared storage](bugs/restored-volume-is-taken-for-shared.md) | Fixed |
| H | [After a forced start from a volume, the checks stayed at block 0](bugs/H-checks-stay-at-the-genesis.md) | Fixed |
| H | [A node restarted again and again on a store that it had found wrong](bugs/H-condemned-store-comes-back.md) | Fixed |
| H | [A follower passed its memory bound in overload](bugs/H-outbox-grows-in-overload.md) | Partly fixed |
| H | [H: the slowest member was named heir, or won the election in the heir's place](bugs/H-slow-member-succeeds.md) | Fixed |
| H | [A starved node makes handshakes with diallers that have gone](bugs/H-starved-node-greets-diallers-that-have-gone.md) | Fixed |
| H | [Two newcomers with wrong clocks could both be added](bugs/H-two-weak-newcomers.md) | Fixed |
| L | [A forced start gave up blocks that only a former volume held](bugs/L-forced-start-ignores-a-former-volume.md) | Fixed |
| L | [A pause of 1.5 s let `remove-node` take a needed copy of history](bugs/L-paused-node-is-removed-with-its-history.md) | Fixed |
| T | [The benchmark reported 0 pages a second of a node that went on serving](bugs/T-backlog-reads-as-no-pages.md) | Fixed |
| T | [T: a fault run's kinds depended on a coin](bugs/T-kinds-of-fault-by-a-coin.md) | Fixed |
| T | [The benchmark stopped its proxies before it last looked for the leader](bugs/T-outage-proxies-end-early.md) | Fixed |
| T | [Two tests of the store raced its merging thread](bugs/T-store-tests-race-the-merger.md) | Fixed |
| T | [The test of a period's syncs needed its traced node to keep the lead](bugs/T-traced-leader-hands-over.md) | Fixed |
| T | [A test read a gauge before its node had set it](bugs/T-gauge-read-before-it-is-set.md) | Fixed |
| T | [A test's wrong store was replaced before anything read it](bugs/T-rotten-store-is-replaced-unread.md) | Fixed |
| W | [ethers reports two successes for equal payments that arrive 2 s apart](bugs/W-ethers-equal-payments-2-s-apart.md) | Open, by design |
| P | [Old repeats got `undated` from a node that was paused just after it restarted](bugs/P-undated-after-a-restart-and-a-pause.md) | Partly fixed |
| L | [A forced start from an archive brought a removed client back](bugs/L-forced-start-gives-up-orders.md) | Fixed |
| L | [A forced start gave up blocks that a lost member's volume held](bugs/L-forced-start-ignores-a-lost-members-volume.md) | Fixed |
| L | [After `resume --promote`, the lost members could start a second chain](bugs/L-lost-members-start-a-second-chain.md) | Partly fixed |
| W | [A flipped bit in a decoded block was shown](bugs/W-flipped-bit-in-a-decoded-block.md) | Partly fixed |
| W | [Two wrong stores confirmed each other](bugs/W-two-wrong-stores-confirm-each-other.md) | Partly fixed |
| P | [`remove-node` failed if its node came to lead meanwhile](bugs/P-removal-fails-when-the-lead-returns.md) | Fixed |
| T | [Tests raced their clusters](bugs/T-two-tests-race-their-clusters.md) | Fixed |
| L | [An archive's folder that was made again regained its id](bugs/L-remade-archive-folder-regains-its-id.md) | Open |
