# Break test of 0.5.0

A model that wrote none of the code tried to break the last changes before the release, on real processes, as an operator or a client would meet them. Clusters had five members, segments of 64 KiB and
a payment load, unless a row says otherwise. After each fault it compared samples of the receipts with what a node then gave: the receipt, the block, its logs and the sender's nonce there. An error was allowed during a repair, and a wrong or empty answer never.
The scripts were written for the occasion, and are not kept. Kills keep the page cache, so none of this tests a power cut.

## What broke

| Harm | Trigger | Outcome |
|---|---|---|
| Lost history | Replicas with a volume each are promoted after the members are lost | [Fixed](bugs/replica-trims-on-a-members-word.md) |
| Lost blocks | `resume --lost` while a running replica is ahead of the members. It gave up 63 blocks, and did not mention the replica | It now refuses, and offers `--promote` |
| A wrong answer | A paid transaction is sent again to a node that has missed the first change of rules | [Fixed](bugs/late-node-refuses-by-old-rules.md) |
| A cluster that cannot trim, or read its past | A restore from a node's own volume, on hosts with no shared storage | [Fixed](bugs/restored-volume-is-taken-for-shared.md) |
| A node that never serves | It was down while all its peers were replaced, and the new ones have trimmed | [Fixed](bugs/restarts-outrun-the-new-members.md) |
| Harmful advice | `resume --lost` took a node that its own order had restarted for a silent one, and said to power it off: 7 runs of 12 | It now waits for that node |

**None was in the mechanism that had been thought riskiest.** Each came where two features met: volumes with replicas or restores, rules with a late node, and trimming with a change of members.

## What held

| Area | Tried |
|---|---|
| Own volumes | 68 random faults in five runs, about half with a second kill: emptied data or volumes, moves, partial copies, swaps, another node's folder, old copies, flipped bytes, an unset archive and blackouts. Each volume then passed `replay` |
| Real mounts | Every volume at once unmounted, full or read-only, with and without a restart. Nothing was written under a bare mount point. Then a new authority, and a new node |
| The upgrade from 0.4.0 | Three of those runs began with that release's links, and six blackouts in the first starts. Others had each linked file sound on one node only, volumes renamed, a change to shared archives, and nodes emptied in turn |
| The same at size | Four nodes with 1.1 GiB of links, so over one default period. One volume was late, one node emptied, and there were 22 kills. Every linked file was removed in the end |
| Rules and lists | 120 orders in three runs, from Cancun to Osaka, most beside a kill, a blackout, a rejoin or a move of the lead. One run had a leader that makes wrong blocks. Prices, traces and repeats agreed with each receipt's own block, on replicas and after restores too |
| Write sets dropped after a change of rules | Receipts were unchanged, on an emptied node too |
| Replicas | Paused while the rest trimmed, their source removed, removed themselves, and killed during a promotion. One that held given-up blocks stopped, whether it was running, down, or trimmed past |
| Forced starts | Twelve with survivors that had long been away: with shared archives or volumes, after a restore, a new member or new rules, with kills, and with archives that were given up and came back. Each kept hundreds of blocks that no survivor had, unless its archives were given up, and served them afterwards |
| Promotion in a forced start | With all members lost or three, interrupted by kills, and followed by a lost member's return and a blackout |
| Reads with no sums | 2,052 batches with `witness_share = 0`, while up to five of six nodes were paused or killed. None was wrong |
| `min_block_interval = "500ms"` | A fault run of 30 faults kept every promise |
| Runs of nonces | 18,000 payments in batches of 1,000, across a rise of the fee, killed leaders and paused followers. Each was paid once |
| Sites, `eth_simulateV1` | The lead returned to its site, and payments outlasted that site. Simulations of archived payments gave their receipts' gas and topics |

## The speed changes, by reading

No way was found for a hint to change a result, or for a block to be shown early. The test vectors and the signatures' arithmetic were not worked again.

| Change | Why it is safe |
|---|---|
| A block is acknowledged with its pass | The core hears of a write later, and never before it is durable |
| A check scouts a list's keys | That run's result is dropped, and its guess is cleared before the next. A verdict needs a run with no guess, and only a view with a time limit is steered |
| Hints' values last 256 blocks | A later write in the window still overrides them |
| A witnessed value passes by the cache | It is only not stored. Its lease is taken as before |
| Prints are fetched late, and witnesses are found by halving | The comparison is unchanged. The stable sort finds the same one of equal labels |
| Affine buckets | An addition that fails ends the sum as "does not cancel" |
| Tokens use TurboSHAKE256 | The file of sums has a new magic, so old ones are not read |

## Not tried

Buckets, encrypted archives, containers, delays between sites, and overload at the cluster's limit. The machine was too busy for any timing to mean much.
