# The closing check of 0.5.0

The checker is a model that wrote none of the features. It used release builds on a machine with a load of 120 to 420, so no time here measures the product.
The builds were *first* (a9a6b5ed) and *middle* (cf07feb1). A second such model went on from there, with trials on b4bc8e9c and 71d174d3.
The *last* build is dcfdccf3. Two fixes of forced starts and checks came after it, so part of the check was repeated on f971db55. It continues [the check before](last-check-of-0.5.0.md).
A third such model [repeated it](#the-repeat-after-the-last-fixes) on 6c3f69dd, after more fixes and speed work.

## The promises, and what checks each

The recorder is a Python program with its own signing, hashing and model, and is kept outside the project. Its clients note every call, answer and time. Its judge holds them against the final chain.

| Source | Promise | The judge wants |
|---|---|---|
| Brief | A receipted block is never lost or changed | Each receipt, and each block shown, equals the final chain's on every node |
| | A receipt waits for durable copies | None while no majority runs, and none lost when unsynced writes are dropped |
| | Replay without hints gives the same state | `replay` passes on one node and the backup, and `verify` on the rest |
| | At most once, and resending is safe | No repeat or gap in nonces. A refused payment is absent, and a resent one is never `nonce too low` |
| | Reads at a block are exact, and never uncommitted | Balances, nonces, slots, calls, traces and logs equal the model's at that block |
| | Hints change no result | Each status and log equals the model's, also under forged, lagging and flooding hints |
| 0.4.0's manual | Of equal calls one succeeds, and a late one gets the original answer | The same, by the times of sending and answering |
| | Caught up first, `pending` covers receipts, true time, exact filters and subscriptions, `/health`, cold starts that wait | A check for each |
| New | A wrong block is withdrawn unseen | The above, with three faulty leaders |
| | Deadlines and final answers | Nothing is applied late. Each final status and `expired` is the chain's. Nothing is `pending` once its deciding block has a receipt |
| | Statements and feeds resume through any node | Pages in both orders, and resumed subscriptions, equal the model's list. A last page covers every receipt |
| | No false "none" from trimmed nodes | Old statuses, repeats, nonces, times and blocks are right, or an error |
| | Replicas keep every promise, and may all fail | The same checks of their clients |
| | Upgrades, backups and restores lose nothing | One chain throughout, and a restored cluster with the same hash and balances |
| | Rules change with no pause | The same checks, while the gas limit and the allowlist change |
| | Each block keeps its own rules | Fees, results and calls follow the block's base fee and fork. A refusal's rule was in force, and a repeat under other rules gets its original answer |
| | A closed cluster serves only keys, within their roles and quotas | Nothing without a key, even from a disk of the open cluster. A removed key gets no later block. Payments stay within the quota, plus a second's worth for each node, and what faulty nodes count apart |
| | Keys rotate under load | Each rotation ends although it is interrupted, and a revoked operator can order nothing |
| | Dropping write sets loses only old state | Old blocks, receipts, logs and transfers equal the model's. State is refused only before the block that was named |

**Not recorded:** the loss of a whole named site, quotas of reads, `accept-loss`, `eth_simulateV1`, and every bound on speed or memory. The project's own tests have those.

## The recorder's runs

Each has 80 s of faults, the bucket's at least 160 s, and the rolling upgrade as long as it takes. A figure counts successful sends, and one in brackets is of f971db55. The last runs' flags were made anew from this table. **No run lost a receipt, applied a payment twice, or gave a wrong value.**

| Nodes | Faults | First | Middle | Last |
|---|---|---|---|---|
| 9 | Kills, pauses, cuts, old and empty disks, late and detached volumes, old folders, blackouts. Changes of members and rules, backups, restarts | 43,403 | 68,346 | 55,664 |
| 9, own volumes | Power cuts on ext4 of one node or all, during rejoins and with full disks. Flipped bits | 41,667 | 60,420 | 62,064 |
| 5, two shared archives | Either or both away, hung or full. One loses objects, has bits flipped, and is emptied. Nodes fail meanwhile | 24,953 | 36,630; find 5 | 51,417 (76,177) |
| 5, own volumes | Members are replaced among blackouts and late volumes | 19,028 | 131,148 | 120,051 (54,761) |
| 5, and 3 replicas | Faults of both, no majority, splits, and handovers | 58,379; find 1 | 88,292 | 79,220 |
| 5, and 4 replicas | All stop, two members are lost, and two replicas are promoted | | 48,335; find 4 | 95,251 (59,487) |
| 9, and a replica | Two leaders have `flipped-bit`, and one `often-wrong-program` | 67,858 | 83,500 | 61,865 |
| 5, own volumes | 0.4.0 is killed under load, and this version starts. Old disks from before it return | 44,687; find 3 | 40,849 | 79,891 |
| 9, and a replica | A rolling upgrade to the `next-version` build, back, up and finalized, among faults | | 128,684 | 325,700 |
| 9 | Bad links, clocks, failing and hung disks, forced starts, bad hints and a flood | 39,407; find 4 | 34,646; find 4 | 65,941 (57,329) |
| 5 | Blocks 200 ms apart, with blackouts and restarts | | 90,681 | 37,538 |
| 5, and a replica | The cluster is closed. Clients come and go, and one is past its quota, among blackouts and disks of the open cluster | | | 44,759 |
| 5, and a replica | Nodes' keys, operators and the authority change, among blackouts and old disks | | | 36,130 |
| 5 in three sites, and a replica | The base fee, the fork, the listed senders and the preferred site change, among the same | | | 46,415 |
| 5, a folder and a bucket | The bucket is away, hung or torn, and the folder is damaged. Nodes fail, and write sets are dropped | | | 159,399, with none dropped (113,418) |

`forewarn bench --faults 34 --rate 2000 --replicas 2` held all 20 of its promises on the middle build, over 43 faults and 111,484 transactions. So it did on the last, over 46 and 116,117, and on f971db55, over 48 and 135,570.

In the last rolling upgrade, the recorder twice ended `forewarn restart` after 60 s among faults. The upgrade was finalized on every node.

| | Find | Now |
|---|---|---|
| 1 | A payment that was sent once, through a replica that then lost its source, got `duplicate` | Fixed if the old source lives. If it has died the client still gets that error, whose words say that the bytes came twice. The manual has the exception |
| 2 | In a short trial, a replica woke from a pause and passed `/health` 4.2 s late | Fixed |
| 3 | Old repeats got `undated` for 2 s after the upgrade | [Fixed](bugs/P-undated-after-the-upgrade.md) |
| 4 | The same after a forced start | The same fix, which came after the middle build |
| 5 | A node that caught up during `forewarn_getBlockByTime` said that no block was past that time | Fixed by its author meanwhile (ef503f42) |
| 6 | In a trial, five old repeats got `undated` in a node's first 2 s. It was killed within 2 s of the upgrade from 0.4.0, and came back twice with an old disk. 0.4.0's `settled` file needs its block, which a node that has copied the state lacks | Not fixed. The answer says that the payment is made. The manual has the case |
| 7 | In a trial, three restarted nodes had no alarm after 1 s without a leader. The first came at 1.1 s | No time is promised. The judge keeps its limit |

### Where the checker was wrong

- Its first run with faulty leaders halted. The recorder still set `audit_share = 0.1`, which the promise excepts. The first build's archive, volume and upgrade runs had that too. All others have the default.
- One run with power cuts left a disk full, because the machine ran out of process ids and the injector could not fork. It was run again.
- In trials of the new rows, it took the cap of 2^24 gas for Osaka's, though it holds on every fork, and it did not expect the allowlist's system transactions.
- Two runs with the bucket, one of them on the last build, failed only because no write set had been dropped. The likely cause is that the oldest checkpoint had not moved on. That row's faults now last until some are dropped. [A later checker](#the-second-checkers-own-changes) reviewed that.
- The judge was also changed in five places, each after reading the record and the manual:

| It had called a violation | Why that is none |
|---|---|
| A feed of pending transactions was short of the last head | The client was 4 s behind, and left within that block |
| An early nonce was refused after 0.6 s | The 5 s are the sender's, and another of its calls had waited them out |
| `undated` from a node whose whole folder was put back | Its `settled` file was older than the payment |
| `duplicate` for one call through a replica | Now allowed only while another node has a fault, as find 1 says |
| A time that no block had passed gave an error | Now allowed only if no such block had a receipt, which showed find 5 |

## Separate machines

The recorder also takes the URLs of a running cluster, beside the benchmark. On loopback it found no violation in 157,594 checks, and it caught the planted `receipt-before-fsync`, which the benchmark beside it missed.
That program was lost, and written again. It takes the faults from nodes' silences. With one, four and all nine killed on loopback, it found no violation in 685,153 checks. It caught the same planted bug, as did the benchmark this time.

### Nine machines, with power cuts

One run, of f971db55, beside 20,000 payments a second for 140 s. Power was cut for one follower, then for four nodes that included two successive leaders, and then twice for all nine. The second time, two nodes' data was deleted too.
Another model did the faults, and gave the checker the judge's output. The record was too large to bring back.

**No receipt was lost, no payment was applied twice, and no value was wrong.** The chain had 2,710,623 transactions, and the recorder 111,692 successful sends. The benchmark checked 2,607,399 receipts, at 18,479 a second with the blackouts.
`replay` on one node and `verify` on the two emptied ones agreed. With a majority up, the longest pause was 390 ms.

**The judge did not pass the run.** It called 28 of 1,601,262 checks violations, and one after the checker had corrected it:

| Count | What it saw | Verdict |
|---|---|---|
| 8 | A subscription stayed open and silent after its node lost power | The judge was wrong: a dead machine closes nothing, where a killed process does. Silence now counts up to the cut. A client with no balancer must notice that itself |
| 19 | Pipelined calls, early nonces and a first rival were not applied, 3 to 7 s after a blackout | The judge was wrong: it knew of no overload but its own floods. It now excuses a call that itself got `txpool is full`. For three that had closed their connections, it can only see that others did |
| 1 | The same, but one of the run's calls got `nonce too low` | **Still reported.** The recorder had sent another payment with that nonce 1.6 s before, on a connection that it closed. The checks of refusals accept the answer, so the fault is the recorder's. The judge was not changed for it |

The benchmark's backlog overloaded the cluster for about 7 s after each blackout, and payments were refused for load only then.

## The reproductions of earlier bugs

Unchanged, 123 of 149 exit 0 on the first build. Five of those prove nothing, since the handshake turns their old hello away. Adapted, and with three more modes, 150 of 152 exit 0 on the middle build, and so do the 21 adapted controls.
One of the two was the checker's mistake: it flipped a bit in a block that it then asked for. **The other is real: `ponder-falls-behind` fails at the default settings,** 34 s behind after 40 s. With `min_block_interval = "200ms"` it is 1 s behind.

Four of the 26 were not adapted, and exit 0 on the middle build. At a load near 380, two had missed limits of time: `run_of_costly_calls_starves_other_senders` (2.05 s for 2, then 1.44) and `wide_calls_stop_all_payments` (p99 1,433 ms for 1,000, then 437).
`sums-of-given-up-blocks-pay-twice` and `witnesses-end-in-silence` had not reached their triggers.

| On the last build | Exit 0 | The rest |
|---|---|---|
| `run fixed L W V`, unchanged | 117 of 136, with those five that prove nothing | 19 could not tell. Each is in the table below |
| `run S H P`, unchanged | 9 of 13 | Three are in the table below. `witnesses-end-in-silence` could not tell |
| The adapted scripts, and their three new modes | 32 of 33 | **`ponder-falls-behind`,** by 33 s. The known issues list it |
| On f971db55: those but Ponder's, and 16 about forced starts, old disks and checks | 47 of 47 | |

At a load over 200, `witnesses-end-in-silence` began with too few keys witnessed, on b4bc8e9c too. On the idle machine it exits 0 on that and on f971db55, with 96% witnessed.

No adaptation changes a verdict or its limit. This is the whole patch:

| Script | Why it stops | The change |
|---|---|---|
| `backup-bad-record-blocks-every-restore`, `backup-with-flipped-bit-verifies-and-restores-short` | A backup has no `data/log` | The bit is in a `.tail` object: for the first, midway through the second run's blocks |
| `clear-halt-ignores-node-at-another-block`, `halt-during-backup-is-restored-as-sound` | A wrong block is withdrawn, so nothing halts | The faulty node has `audit_share = 1e-12`. So has a new mode of `halted-node-serves-a-wrong-balance` |
| `five-damaged-alarm-files` | The same, and `data/alarm` is gone | The same. It damages `halted-N`, and renames nothing |
| `cold-start-insists-on-bad-donor` | The store has no postings | Damages `*.entries` |
| `lost-log-waits-for-a-removed-node` | A backup makes no donor save its store | A rejoin does |
| `more-damage-hides-a-lost-last-write`, in four modes | A block has two entries | Wants a lag of two. Where it flipped the last record, it flips both |
| `shaped-payment-keeps-node-down` | The same | Damages the payment's header and the pass's. A new mode spares the pass |
| `distant-copies-are-never-asked-for`, `lost-archive-and-bad-footer-end-start`, `shared-archive-mixes-chains`, `hung-archive-stops-all-cold-reads`, and `hung-archive`, which passed | They wait for links to a volume | They pay until the log's base has passed old blocks. The first has a cache of 1 MiB, so that its store is saved |
| `hints-fill-leader-memory`, `oversized-hints-are-never-stopped`, `junk-precompile-hints-stall-other-followers` | Their relay reads 0.4.0's hello and forwards | It reads the tagged hello, and bytes without their zeros |
| `removed-keys-still-work` in four modes, `removed-nodes-keys-halt-cluster` | They pass for the wrong reason | They send the tagged hello, and a refusal must name the removal |
| `memory-check-passes-too-large-a-cache` | It reads a version from an error | Gives version 5, and a refusal must name memory |
| `archive-stays-read-only-under-the-unit` | The public alarm has no cause | Reads `forewarn status`. The project's own test is narrower: its folder is read-only from the start, and never missing |
| `ponder-falls-behind` | It needs Ponder and Node 22 | Finds them, and has a mode with the interval |

## Tests that were changed or deleted

The checker read each hunk that alters or removes a test's line from 16e653a4 on, but for the renaming of consensus terms, and listed every name that had gone. [Earlier changes](replaced-tests-of-redesigns.md) had their own check.

| Change | Verdict |
|---|---|
| f1680e68: `damaged_copies_mend_each_other_once_the_old_path_leads_to_them` went | **Weaker, and put back** for 0.4.0's links. The manual still gives that remedy |
| The same: an archived file is durable before the log drops it | **Weaker, and tightened.** A folder's sync could come before the object's, and no object was needed |
| The same: `files_that_are_mounted_elsewhere_repair_each_other_if_each_is_damaged` passes | Stricter for objects. Links that are not yet converted still need the old path |
| The same: a lost file is found with the scrub off | **Narrower, on purpose.** A read finds it, where [a patrol did](one-archive.md#what-it-costs) |
| The same: a node takes back what its start needs from 0.3.0's archive | **Gone with the behaviour.** Such a node needs its volume at each start until it is converted |
| The same: a node is killed while its volume fills | **Narrower.** Real nodes are now killed during a conversion only. The archive's own storms restart a node that fills one |
| The same: stand-ins, untagged files, and six unit tests of moving segments | Their code is gone. `links.rs` wants that no old file is written, and only this history's are removed |
| The same: one thread at a time writes a segment anew | The guard went with the archiver, its second caller |
| The same: the other tests of volumes and moves | As strict. They compare every byte of two periods, where they compared lengths |
| af6b95f4: hot calls are timed until executed | **Weaker, and mended:** the rest of the way to the receipt is now bounded too |
| 8fb69c8d: a pool of 4 senders replaced one of 16 | **A case was dropped, and is put back.** It passes |
| 5db09a3a: a forced start also names running members | A harder case in the place of the plain one, which two other tests keep |
| a0150e1b: the state tests' clock stands during reads | The same cases and checks. They judge results, and no time |
| ae330ed7: the client tests wait for followers' turns | As strict. A new variant still kills a leader that the balancer uses |
| The check's window, with 300 blocks for 100 | The same assertions, for a longer window |
| Tokens are computed with the product's hash | That hash has RFC 9861's vector |
| The log's list of replicas | It moved to the cluster's state, and so did its test |
| The simulation's recovery stories, and the tests of repeats | Moved. No assertion differs |
| Two expected failures of floods, and the words of halts | Stricter |
| 3a8b5ebf, f4f7a9fa | The product changed, and the first adds two tests. No case or assertion differs |
| 7f20f3e5: the benchmark keeps its proxies longer | As strict. The cut, its times and the conditions are the same |
| Four renamings, from 5390103b to 154b2dee | Compared by counting each word and number in the tests' hunks. Only names differ |
| 31608377: five sleeps became waits | As strict, and each now shows that its case was reached |
| 9dab8d26: two store tests turn automatic merges off, and one waits for all merges | As strict. Those two make their merge by hand, and the third's limit stands |
| 495c53e8, d0052f99: old disks come in a blackout by turns, and there are three more kinds of fault | As strict. The share is still half, though a seed now draws other faults. `lose-majority` loses no receipted block by design, so it does not test giving one up |
| 88d898d2: a story reads a position from the store | As strict. It changes how the case is set up, and no check |
| c886a4dc: all nodes have small segments | As strict. The traced node's settings and the assertions are the same |
| 1d20d13a, f971db55 | A planted bug is renamed. A forced start's test gets a harder case, with the same assertions |
| Two of 31608377's waits allow for a gauge that is not yet set | As strict. An absent gauge ends no wait |
| A store is saved before a test spoils it | As strict. The assertions are the same, and the wrong value now lasts until it is read |

## The repeat, after the last fixes

The third checker wrote none of the code. It used release builds without LTO, and the whole suite ran beside it, at a load of up to 420.

### Trying to break the fixes

| Change | Trial on real processes | Result |
|---|---|---|
| 8f2c513c: members ask replicas | Lost members start a second chain with a stale replica, and remove the promoted ones | **All four true members dismissed themselves.** Fixed by e43f1d36. Both chains then go on, as the manual now says |
| The same | Cold starts with a replica that is dead, cut off or paused | 1.0, 1.0 and 2.4 s, against 0.9 s. Failovers took 0.2 s at most |
| a40a225e: bare stores | A trimmed cluster with no sums reads cold keys | **A replica failed 15 of 15.** Fixed by d5021eec. Members were right, also with the archives away and two down |
| 717f9f53: a repeat's 2 s | 2,342 equal calls across 24 restarts and pauses | Never two successes within 2 s |
| 8f7b8193, 22a2ed1d | Two restores from an archive after a new authority, and then a forced start | Later orders were kept, and old operators refused. It missed the broken restore from a node's own volume, which the suite found |
| 6b094dbe: account tables | 1,600 statements against 298,205 transfers, with a kill and a full disk | All right |

32e200c8 (`remove-node --lost`) was only read. No checksum of a block ended a node in the recorder's runs.

### The recorder's runs on 6c3f69dd

The rows are those [above](#the-recorders-runs), in order, with a new seed. **None lost a receipt, applied a payment twice, or gave a wrong value.** That includes the upgrade from 0.4.0. **The judge passed only 10 of the 15.**

| Row | Sends | The judge saw | The record shows |
|---|---|---|---|
| 1, 2, 4, 5, 6, 10 to 14 | 599,536 | No violation | |
| 3 | 21,941 | A call timed out after 5 s | The machine stalled: a killed node took 8 s to end |
| 9 | 183,605 | A call and a trace timed out | The same seconds |
| 15 | 221,716 | A trace timed out | The same seconds |
| 8 | 40,225 | No version from a node after the upgrade | It answered nobody for 0.66 s, and the recorder asks once, for 0.5 s. All five had the version before and after. That load caused it is inferred |
| 7 | 49,922 | A cut-off replica answered two calls | **The injector is wrong:** healing one cut also opens that node's path to another that is still cut. The replica's log shows it following that node |

Row 14 failed as row 7 did, in a rehearsal on a39f9b0c. The injector is not mended, so overlapping cuts are weaker than they are meant to be. No limit was changed for any of these.

Row 15 is also tainted. Its S3 server had the ports of one of the suite's, and the two shared sockets in `/tmp`, which failed a test there. Its repeat with other ports had not ended when this was written.

Of 142 reproductions (`fixed L W V` and the adapted modes), 104 exit 0 on 6c3f69dd, every L, W and V among them. 37 long ones were run only on bf4b86e6 or a39f9b0c, and exit 0.
`ponder-falls-behind` still fails, by 31 s. `witnesses_fall_off_as_runs_pile_up` could not tell on the first of those builds, since its leader changed at a load of 400, and exits 0 on the second.

Two changes to the product came after 6c3f69dd: 0e841394 and d5021eec. Only the trimmed cluster's trial and row 15's repeat had them.

### Changed tests, from 1f53f7f2 to eae73d9d

| Change | Verdict |
|---|---|
| 6d0c9425: error 5 is excused after 1.5 s | **Weaker:** it excused a node that stalled itself. Replaced by 141af3fc, which wants a pause that the test's own thread saw |
| ef68a6c8: `no_wake_up_is_lost` | **Narrower:** it dropped the plain pool. Put back by 18fc2ec2 |
| 5e3f8bf6: an archive is verified before a restore | The same assertion. **A little narrower:** it no longer shows that the restore leaves that archive sound |
| e188046e: ethers' late repeats | As strict as the design allows. It goes by when the balancer sent a copy, so a slow answer excuses nothing. It counts from the block's time, which is a little before a node knows |
| 32e200c8: a removal takes `--lost` | The old line asserted the loss. A new test asserts the refusal |
| 8f7b8193: lost members' volumes are hidden | As strict. They could otherwise pass by the new path |
| a40a225e: a bare peer confirms nothing | The old count asserted the bug, and has moved to a peer with sums |
| 717f9f53, 5e6a6c38, 322ad9a9, 8dff9583 | Cases are added and helpers moved. No assertion is lost |
| c9f868ff: the culprit's call stays open | As strict. Only the trigger changed |
| 3d86766d: promoted replicas are killed, not paused | A harder case, with the same assertions |

### The second checker's own changes

| Change | Verdict |
|---|---|
| A subscription's silence counts up to a power cut | Right. Like the next, it applies only beside the benchmark, and to no check of values |
| `txpool is full` excuses a call | **Weaker:** it held at any time, so refusals with no overload would pass. The judge now allows them only within 15 s of a fault. That has not been run beside the benchmark |
| The bucket's faults last until write sets are dropped | As strict. The assertion stands, the faults are never shorter, and the manual promises no time. **But the row can miss its case:** on 6c3f69dd the first was dropped only after 330 s of faults had ended. By the code, an archive keeps its older checkpoint while its periods lag |
