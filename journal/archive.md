# History stored once

## The problem

0.4.0 keeps all history on every node. Its archive is a second volume for each, so a `checkout` costs about 5,400 bytes in the cluster, for ever.
Nodes cut their segments at different places, so no two archives have the same files, and none can stand in for another. [Periods](index-by-period.md) gave history bounds that are the same everywhere.

This entry is the first half of the cure: one copy in each archive, checked, recorded in the log, scrubbed, and readable. **Nothing leaves a node yet**, so no bytes are saved. The last section says what is left.

## Decisions

The rejected options were weighed on paper, and were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How large is an object? | About 16 MiB, named by its digest. A period is some 70 | One object for a period's blocks. It is up to 4 GiB, so it needs a multipart upload, which the library cannot make conditional, and which leaves parts behind after a crash. Its name is known only after a first pass over the log, and one bad bit costs all of it |
| How is a ranged read checked? | Each part starts with a table of 16-byte digests, and the seal has the table's | The log's CRCs. They show damage, but not another history's block |
| How does a bounded state name three million seals? | It has the newest. Seals link back in groups of 256, so any is three steps away, and a seal is under 40 KB | A link to the one before: a step for each period. A binary skip list: ten steps on average, against a budget of 12 requests for a receipt. Listing the period's folder: nothing says which of two seals is right |
| Who does a job? | The state ranks the nodes, and each waits its rank times the patience. The last to succeed ranks first | A rota by period: with four nodes down, four periods in nine wait. Leases from the leader: a protocol and a clock, to prevent what is only wasted effort |
| How many kinds of job? | One for periods: make or find the seal, read each object, write what is wrong. A report says whether it wrote | Separate upload, read-back, scrub and mend, each with its own half-finished states |
| When are two archives independent? | They hold different random ids | Different URLs. A symbolic link, or a bucket under two names, would count twice, and a mount point without its volume would count at all |
| When does an archive count? | While most voters reach it | While any two do. After an archive is emptied, nodes that are down still name its old id, and old and new would be two copies. The rule also keeps history off a bare mount point |
| How is a checkpoint checked? | A second node adds its entries up to a checked block's root | Equal bytes from two nodes: both stores would have to stop at one entry. The store's own files: they differ between nodes, and tie the archive to the store's format |
| What does one folder mean? | What it did, unless it is declared durable | Objects as well: today's users would get a tenth copy. Objects instead: their disks would fill until nodes can trim |

The scrub is paced by gaps between jobs. Paced inside a job, a period would take 512 s at the default rate, and every other node would join in after 112 s.
Even at 16 MiB a second, a pass over a year at 20,000 a second takes nine months. So mending a period puts its neighbours in doubt, and a run of losses is followed at once.

## What was seen

Nine processes of a test build, on a busy machine, with SeaweedFS 4.18 and a folder, periods of 20 MiB, and 137,360 `checkout` payments at 1,500 a second. Latency there means nothing, and its cost to p99 is **not measured**.

| | |
|---|---|
| Bytes for a `checkout` in each archive | **669**: 600 of blocks, and 69 of index. The target is 650. Blocks had nine payments each, so a busier chain should need less. It was before blocks had pass entries |
| Written by all nodes, against what the two archives hold | 293 MB and 293 MB: nothing was stored twice |
| A checkpoint of a million slots | 76 MB, for a store of 92 MB. It is not compressed |
| CPU of the archive's threads | 2.6% of the nodes', with two checkpoints and a scrub |
| Requests for a block, among 600 periods, in the simulation | 5 at most with nothing in memory, and 1 for its neighbour |

The fault run was made with two folders and periods of 256 KiB, while 20 objects were overwritten and one folder was taken away five times. Every promise held through 27 faults.
Both archives had the same 56 seals and no other, though nodes had been emptied and their bits flipped. The scrub had mended 15 objects when the run ended.
Two earlier runs had stopped at a cold start that took a member which had just returned for one that was away. They lacked the fix of that in `muster.rs`, and the run that passed has the first one's seed.

## What went wrong

- **An archive that drops writes raised no alarm.** Each node in turn stored the period and reported it, so the lane moved at full speed, for ever. A lane is now stuck if its period does not change, and writing one twice is a failure. A scenario found this. The seeds did not, since they judge alarms only at the end.
- Two test servers with the same ports on different loopback addresses failed each other's writes. SeaweedFS also makes sockets in `/tmp`, named by port alone.
- Of ten planted bugs, three got past the first tests: a job that did not confirm its archive's id, a maker that confirmed its own checkpoint, and a reader that did not add one up. Each now has a test.

## What is left

This is the list as it stood then. [The log's base](log-base.md) has since come, and says what remains of it.

This list is as it stood then. [Old history](old-history.md) did 1, 2, 4, 5 and 6 of the first part, and 5 of the second.

Before anything leaves a node:

1. **The index is stored, but never read from an archive.** Searches use the node's own pieces and summaries, which still grow. A lost piece is made from the log alone, so if both are lost its blocks give an error. A seal has the digests of 16 MiB objects, so a ranged read of a page has only the page's CRC. Summaries are not stored.
2. The span for bare hashes, with its field in the status, and the lists of nonces that find an old resent transaction in few requests.
3. **A volume on each node** still uses the old links. No other node can read it back, so it needs a rule of its own: the seal from two nodes' logs, and the read-back from its owner. Then its segments must be cut again into periods.
4. Reads fall back only in `Ledger::committed_block`, after the log fails, and hold a reader's thread meanwhile. Replication, repair, `replay`, `verify` and the making of the index read the log alone.
5. One period that is lost for good stops `safe_periods` there. An operator needs a way to accept it.
6. Periods are added one at a time, an object at a time. That needs about 27 MB/s each way for 20,000 payments a second, and a long backlog drains slowly.
7. Instance roles, a second endpoint in one list, TLS against a real server, and encryption. Objects that no seal names, and the checkpoints of a replaced id, are never deleted.

[Backups](backups.md) has since done what follows for checkpoints, restores, `verify`, `replay` and encryption.

To give the log a base:

1. The floor is the least of `Archives::safe_periods`, the node's window, and a checkpoint that the periods reach. Each archive has checkpoints of its own, so the rule of two must be applied to those as well.
2. `Checkpoint::read` gives every entry, the log's shape for `Log::create_after`, and the store's annex and tie. Nothing builds a store from it yet. Its cluster's state is the maker's word, as in today's rejoin. It has no members' keys or settings, and no record of what the audit doubted.
3. Checkpoints are replaced, not scrubbed, so damage may go unseen for a day. After a forced start, the state may name one that was deleted.
4. A restore from the bucket alone has no log to name the newest seal. It must list them, and choose among histories. A restored cluster has a new tag and an empty record, so today it stores everything again, which a trimmed one could not.
5. A lost seal is made again from the log, from the last one stored. With one durable archive and no log it cannot be, and the periods that only it names are out of reach. A seal should be stored twice.
6. A change to the index's format would change every seal. It must come with a cluster version, and apply only to later periods.
