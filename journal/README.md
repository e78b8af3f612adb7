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

| The chain | Decision |
|---|---|
| [block-format](block-format.md) | A compact encoding under zstd, and what a block's hash covers |
| [state-commitment](state-commitment.md) | A lattice hash, not a Merkle trie |
| [history](history.md) | Old state from postings into write sets, not from versions |
| [apply-cost](apply-cost.md) | Cutting what every node pays for a block: hashes in lanes, prefetched writes, and wide merges |
| [sealing-cost](sealing-cost.md) | The same bytes for a third less: a lattice in the vectors' order, flat logs, and fewer page faults |
| [short-cuts-review](short-cuts-review.md) | An independent review of joins, settled sections, stretches, digests and retirement, and what planted bugs showed of their tests |
| [wrong-program](wrong-program.md) | Retire it everywhere and check its blocks; restoring to a block; the second generator |
| [audit](audit.md) | Followers execute a share of the blocks again; correcting a wrong root; replay in parallel |
| [genesis-import](genesis-import.md) | Streaming a state that does not fit in memory |

| Replication | Decision |
|---|---|
| [consensus](consensus.md) | A Raft of our own without I/O, not openraft |
| [true-time](true-time.md) | Each node checks its clock against a majority; an empty block each idle second |
| [genesis](genesis.md) | What a genesis says is honoured or refused |
| [commit-quorum](commit-quorum.md) | Commit on the leader and four followers |
| [old-and-empty-disks](old-and-empty-disks.md) | No node trusts its disk after a start, nor the members that it names, and a damaged log is mended before it votes |
| [lost-and-removed-nodes](lost-and-removed-nodes.md) | A forced start names the lost and needs all the rest; a removed node falls silent for good; what no rule can detect |
| [slow-leader](slow-leader.md) | A leader whose machine measures much worse than the others' hands over, whatever the traffic |
| [fittest-leader](fittest-leader.md) | The fittest machine leads, by a probe that traffic cannot move, and a starved follower fails `/health` |
| [block-log](block-log.md) | Plain appends, a footer in each segment, and no thread for the core |
| [returns](returns.md) | After an outage: a node that is cut off turns calls away, and a start finds its witness sums ready |
| [rejoin](rejoin.md) | Copy up to four followers' files, then start as an old disk |
| [guards](guards.md) | Prove that a node can be spared, and try a program before becoming it |
| [lost-history](lost-history.md) | Index old state again from the log, and mend a lost archive in place |
| [operations](operations.md) | An operator's certificate, restart in place, and backup as a rejoin |

| Storage | Decision |
|---|---|
| [storage-engine](storage-engine.md) | Immutable hash-sorted runs, not RocksDB |
| [small-store](small-store.md) | Flushes that do not sync, and filters that thin out, for a store short of memory |
| [readers](readers.md) | Each worker looks up a batch without locks, and finishes its own reads |
| [coherence](coherence.md) | A lease on a count of writes, so that no fill is stale |
| [eviction](eviction.md) | S3-FIFO that a flood of hints cannot steer; entries that hold a hash of their key |
| [memory](memory.md) | mimalloc on small pages, the cache on huge ones, and what a node takes beyond its cache |
| [disk-model](disk-model.md) | A clockless schedule that stands in for cloud volumes |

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
