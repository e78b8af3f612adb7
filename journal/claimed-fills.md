# A fill that another node might repeat is claimed from a majority

viem [reported ten receipts for one payment](bugs/W2-ten-receipts-for-one-payment.md) whenever `eth_fillTransaction` gave equal answers. Each node varies a limit by numbers of its own, but that fails where
the caller fixes the terms, the numbers are few, or a node forgets which it has used. The rule is now that the cluster gives no transaction twice within 10 s.

| A fill | Is checked |
|---|---|
| Has a random one of at least 65,536 numbers, as a funded payer's ordinary payment does | Only against its own node's table, since no other node has that number |
| Any other: fixed terms, a charged price, a nonce that is ahead, a payer with code | By the leader, and then by all the others, of which it needs a majority and no objection |

The leader's part is only to pick one of several calls at once. Safety comes from the majority. A call that loses tries its next number, up to 32 times, and then waits for the sender's next nonce.

| Rejected by reasoning | Why |
|---|---|
| Ask only the leader | A new leader knows nothing of the old one's fills, and a failover is when payments pile up |
| The same, and a new leader refuses for 10 s | Every planned restart would stop such payments |
| Ask only a majority | Ten calls at once split the votes, and none wins |
| Claim every fill | Each node would work for every viem payment of the cluster, to remove a chance of one in 4,096 or less after a restart |
| Put claims in the log | A read that needs no signature would cost disk for ever |
| Hand out the next nonce at once | A fill that is never sent leaves a gap |
| Leave a failed fill's code as it was | viem hides every code but 3, and signs equal bytes. One recovering node would be enough |

**Measured** on five nodes of a test build, on a busy machine. Ten equal payments with fixed fees made ten payments in each of three runs, and fifty made fifty. Before, ten made one or two.
CPU for a fill, in µs and with each node's idle work, in three runs of 8,000 fills, 32 at a time:

| Fill | Its node | The leader | Another follower |
|---|---|---|---|
| Not claimed | 364-381 | 151-194 | 44-59 |
| Claimed | 538-620 | 230-246 | 128-136 |

**Cost.** A claim takes two more round trips, and about 80 µs of every other node. So it does not scale out: if a nonce manager's fills ever come by the thousands a second, claims should travel in batches.
A wallet that prepares one fixed payment twice within 10 s gets an error, which viem calls a revert. So does a payment whose four fills all meet a failing node, where viem used to go on alone.

## Claims outlast a restart

A majority that restarted within 10 s gave a transaction again, as the [independent tester](replaced-tests.md) pointed out.

| Option | Verdict, by reasoning |
|---|---|
| A node refuses claims for its first 10 s | A nonce manager's payments are claimed, and would fail after each cold start and in a quick rolling restart |
| Such fills wait | viem gives up after 10 s, and then signs by itself |
| Save the table at a stop, as the filters are | A kill leaves nothing |
| Write each claim to the node's volume | A slow disk would stall the API's threads |
| **Write each claim to a ring in `$RUNTIME_DIRECTORY`** | Chosen. No fill fails or waits |

It costs one write of 32 bytes to a tmpfs for each fill that a node notes, under the table's lock, and up to 14 MiB. That CPU was not measured. Fills with random limits are kept too, so they no longer match after a restart.
A balancer's name for the request is not kept, so its second try counts as an equal fill at a node that has restarted since the first.

**Test:** `a_cluster_that_was_killed_fills_in_new_transactions_at_once_and_no_recent_one_again`, on five real nodes, fails without the file.

## A node that has forgotten waits

A second tester killed five nodes just after a fill with fixed terms, and timed how soon the cluster gave it again:

| The runtime folder | Before | Now |
|---|---|---|
| Kept | 10.0 s | 10.0 s |
| Emptied, as by a reboot | 1.4 s | 10.2 s |
| Full | 1.2 s | 10.2 s |
| Its files overwritten with random bytes | 1.0 s | 10.3 s |

The ring now begins with the time since which it is complete, and a failed write empties it. The node answers no claim until that time is 10 s ago, unless it is before the first block.
So a new cluster does not wait. With no runtime folder the ring is a `memfd`, which outlasts `forewarn restart`.

Random limits no longer match by chance. The lowest 8,192 numbers are always claimed, and the rest belong to one node each, in a fixed stride of 32. A node uses the claimed ones while it may have forgotten its own,
and for 10 s after it takes a residue that is not its id, which a removed member may have had.

| Rejected by reasoning | Why |
|---|---|
| Take private numbers from the clock | No wait, but a clock that is set back repeats them |
| Wait only while the machine's uptime is under 10 s | A container loses its runtime folder with no reboot |
| A ring in the node's folder | An old copy would pass for complete, and a frozen volume would stall the API |
| A ring in `/dev/shm` | Nothing would ever delete it |

**Cost.** After a majority or the leader has rebooted, viem's payments can wait or fail with `not filled in` until 10 s after those nodes started. Signed bytes, and other libraries, do not wait.
