# A flood of hinted keys

**Problem.** The leader ignores the keys of a follower that wastes its reads, but still has to receive them. `--hint-fault flood` puts 256 keys, or 13 KB, in every hint.
On one machine that was only slow. On nine, at 60,000 a second, it asked for 800 MB/s of the leader's network. Transactions waited behind hints for 0.4 s on average, and clients timed out.

**Decision.** The leader tells each gateway the most that a hint may ask, and the follower leaves out the keys of a longer one. Its witnesses are still sent.

| `eviction`'s `flood` run, on nine machines, one run each | Receipts a second | p99, ms | Refused | Timed out | The leader's own reads a payment |
|---|---|---|---|---|---|
| Before | 33,155 | | 47,562 | 56,660 | 3.8 |
| After | 59,553 | 69 | 0 | 0 | 0.04 |

Two things were needed besides the limit:

- **Keys cost allowance even where the leader has a program.** It never read them there, so it never judged them, and the flooder stayed in good standing. An honest follower that lacks the
  program names about what the program reads, so only the keys beyond twice that count as wasted.
- **The follower is told at once** when its allowance is gone. By the next beacon it would flood for 100 ms of every 1.2 s (calculated).

A hint of up to 48 keys is always sent. It costs little, and the leader's count of ignored keys still shows who is distrusted.

**The limit is a request.** The fault spoils a hint before the limit is applied, as a follower with a bug would. One that disregards the limit gets no more reads than before, but can still fill
the leader's network, as in the first row. Closing its link would stop that, and its replication too (reasoned).
