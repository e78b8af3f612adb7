# The members share each filter

A filter's cursor lived on one node. A clean restart got a file, and a removal got an heir, which then needed two more exceptions. A crash still ended the filter, and ethers never notices that.

| Option | Verdict |
|---|---|
| Cursors in the log | Reasoned. Every poll would be history for ever, and wait for a disk |
| One copy on a second node | Reasoned. It is stale whenever that node was out of reach, and then repeats events |
| Three copies | Reasoned. Losing four of nine nodes would end 40% of filters, against 44% before |
| The leader keeps all | Reasoned. Every poll loads the leader, and every failover moves all filters |
| **One Paxos register for each filter, in every member's memory** | Chosen |

| File in `rpc/src/methods` | Job |
|---|---|
| `cursors.rs` | What an [order](filter-cursors.md) does to a cursor |
| `copies.rs` | The acceptor. It does no I/O |
| `keeper.rs` | The proposer. It keeps its ballot until it is outbid, so an order takes one round |
| `holders.rs` | Gives copies to members that have joined or restarted |
| `holders/stock.rs` | Fails the health check of a member that has started or [returned](bugs/P-returning-member-is-healthy-without-filters.md), until it has its copies |
| `holders/traffic.rs` | Bounds the orders that a polled node has under way |

**Nothing is on disk, so an acceptor can forget.** The acceptor is therefore the copy, named by a random number, and the record lists its holders. A copy that is made again is a stranger until a joint majority adds it.
That one rule covers a crash, a removal, an expiry and a lack of room. Members that are silent for 3 s are dropped from the list, while a majority answers, so faults that come in turn do not add up, if each [waits for the last node's health](bugs/P-crashes-in-turn-outrun-the-copies.md).

**Each look is confirmed by a majority**, or a keeper that had been cut off could answer `[]` from an old cursor. Only the passing of blocks with no changes is not, for up to 1,024 of them.

**`not found` needs proof:** too few of the listed copies can be left, or a majority knows of none. Otherwise the poll gets -32005. The node that the id names is asked last, since it may have the filter alone.

A filter is not shared before version 6, so a node can go back to 0.5.0 with its file. Nor is a replica's, since its polls would then take the replica's limited mail.
