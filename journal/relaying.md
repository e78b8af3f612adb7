# Relaying blocks

## The problem

The leader sent every block to every follower over TLS: about 3 µs a payment for each of eight, by a profile of the first release, and more where the network
is a tunnel. At 340 bytes a `pay`, 100,000 a second is 2.2 Gbit/s out of one machine. A follower that is silent or slow must still not hold up receipts.

## The design

[Later](commit-path.md), blocks were copied to everyone while that is cheap, and relayed with a spare piece.

It sits beneath consensus, which sees the same messages in the same order. [Consensus](../docs/consensus.md#sending-blocks) has the rules, and
`crates/replication/src/relay` the state machine.

- One follower gets the block and forwards it. The others get a notice, which keeps the block's place and starts a 15 ms clock.
- Followers report how long copies came after notices. That is exactly what a relay adds, and needs no common clock. The leader rotates among the quickest.
- A relay that is out of use is tried on blocks that also go another way, so trying it delays nothing.

## The ways, measured

[`experiments/relaying`](../experiments/relaying) runs nine processes over the real links, with a block of 128 KiB every 5 ms, an acknowledgement from each
follower and a commit notice. Figures are medians of three runs, on a busy 32-vCPU Zen 5 virtual machine, at real-time priority so that other work did not
delay them. CPU varied by up to two times between sittings, so compare within a column. "Small packets" is a loopback with an MTU of 1,500 and no
offload, which stands in for a network that costs by the packet; there the sender also pays for delivery.

| µs of CPU a block: the leader, and a follower | Copies from the leader | Loopback | Small packets |
|---|---|---|---|
| Direct, as released | 8 | 3,548 and 411 | 15,399 and 2,188; overloaded |
| Direct, and senders write small messages themselves | 8 | 3,197 and 337 | 15,152 and 2,148; overloaded |
| A rotating relay for whole blocks, by itself (4395c88) | 1 | 2,839 and 693 | 10,038 and 3,540; fell back to 1.6-7.3 copies |
| Both (38bafab) | 1 | 1,944 and 724 | 15,168 and 2,987; fell back to 6.7-7.9 copies |
| **Both, with pieces and strain (fec74a6)** | 1 | 2,019 and 922 | 4,095 and 3,828 |
| Stripes, each forwarded by one follower | 1 | 1,401 and 1,669 | 1,982 and 2,401 |
| Reed-Solomon shards, any four of eight | 2 | 2,520 and 3,192 | 7,029 and 7,820 |
| Whole blocks with no notices, commits relayed too, and no repair | 1 | 1,173 and 568 | 3,507 and 3,857 |

Those runs let senders write up to 32 KiB. With the 8 KiB that was [kept](#the-links), a later sitting gave the chosen way 2,073 and 996 on loopback, and stripes 2,478 and 2,809.
With small packets it gave 4,707 and 3,589, and stripes 2,664 and 2,555.

| ms until a majority has a block: p50, p99, most. One run of 6 s; faults start halfway | Direct | Chosen | Stripes | Shards |
|---|---|---|---|---|
| Four followers silent | 0.5, 0.9, 2.8 | 0.8, 6.8, 16 | Needs repair, not built | 1.5, 3.2, 9.4 |
| One forwards 8 ms late | 0.5, 0.7, 0.8 | 1.0, 1.5, 9.2 | 1.5, 8.7, 8.9 | 1.3, 1.6, 2.0 |
| One forwards 40 ms late | 0.5, 0.7, 3.1 | 0.9, 1.6, 17 | 1.8, 41, 41 | 1.4, 1.9, 2.6 |
| Three sites, 5 ms each way | 10.5, 10.7, 14 | 10.9, 11.3, 12 | 16.2, 16.7, 18 | 11.8, 12.4, 13 |
| Three sites, 10 ms each way | 20.6, 20.8, 21 | 20.9, 21.5, 25 | 31.2, 31.7, 33 | 21.6, 22.1, 23 |
| 5 ms each way, and four silent | 10.7, 11.7, 13 | 11.1, 12.2, 37 | | 12.2, 17.4, 19 |
| 32 members, a block every 20 ms | 1.0, 2.9, 3.8 | 3.1, 4.6, 5.7 | | |

Shards need no timers, but cost twice the leader's bytes and two to three times the followers' CPU. Stripes are the cheapest where packets are costly, but every block waits
for the slowest and farthest follower. Giving them repair and a choice of relays leads to the chosen way, which cuts a block only as finely as its size needs.

## On a whole cluster

Nine nodes on that machine, with `io2`.

- At 20,000 `pay` a second the leader sent 340 bytes a payment, and each follower 292-302. On a host with twice as much work as cores it sent 343.
- The leader's sending threads went from 12.0 µs a payment to 0.4, but part of that moved to the threads that now write for themselves. The whole leader went from 126 to 121 µs, and from
  138 to 130; a follower from 36 to 38, and from 29 to 29. These are two pairs of runs at 38bafab, on a host too busy to judge their latency. Loopback makes bytes cheap.
- With four followers stopped by `SIGSTOP` at 15,000 transfers a second, the longest gap between commits at a live follower was 28, 34 and 19 ms in three trials, against 7-11 before each.
  No receipt took over 45 ms in those seconds. In nine trials on a far busier host the gaps were 24-76 ms, against 20-89 just before each.
- The fault run's blocks are mostly too small to be relayed, so it also ran on builds that relay from 64 bytes. Every promise held in five runs of 22-25 faults.

## What failed

**Judging relays by a fixed limit alone.** When the leader's own link or cores were the limit, relays got their blocks late and were blamed. The leader then sent eight copies, and never
recovered. The small packets showed it, and a simulated 1 Gbit/s link reproduced it. Pieces alone did not cure it. Nor did also allowing a relay as long as the notice had queued: the few relays that
were still trusted got all the work, and jammed in turn. What works is to stop choosing while the leader's frames stand in a queue, and to use every follower that still reports.

That takes a report or two to start. In two of six later runs with small packets the leader averaged three copies over 2 s, and p99 was 103-125 ms. With 32 members on a simulated 1 Gbit/s link
and 300 KB blocks, the jam returns now and then once the strain is forgotten.

**Starting with no trusted routes.** A new leader then sent eight copies of its largest blocks. Routes now start open, at the price of one 15 ms wait for each bad one.

## The links

I expected bytes to be the cost. On loopback in a virtual machine it is wake-ups: over half of the leader's samples were in switching threads and waking them, and no function of TLS or copying had 1%. A block is 24 messages
at 45-80 µs each. So a sender now writes a small message itself when the link is quiet, and copies were left alone.

Writing up to 72 KiB that way saved a tenth more on loopback. With small packets it took the latency from 5 ms to over 400, since the writes are made under the consensus lock; so did pieces of 26 KiB. The limit is 8 KiB.

The first table's last row bounds what dropping the notices and relaying the commits could save: 0.8 ms a block, or 1-2% of an 8-vCPU leader at 100-200 blocks a second. It would need sequence numbers, a timer at the
leader and another way to time relays, and adds a hop to every receipt, so it was not built into the product. Fewer blocks save the same.
