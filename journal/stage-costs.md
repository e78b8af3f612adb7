# What a node pays besides execution

## The problem

On nine machines the leader's applier, links, log and store took 20.7 µs for a `checkout`, where 0.4.0 took 17.9. By thread, at 60,000 a second:

| | Links | Applier | Threads that had ended, and merges | Log | Counting votes | Flushes and the index | The rest |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 5.2 | 5.6 | 2.5 | 1.1 | | 1.6 | 1.8 |
| 0.5.0 | 6.0 | 4.0 | 3.1 | 1.7 | 1.2 | 2.7 | 2.0 |

So the rise was the check's second round: votes, a second sync and more messages. Applying, storing and indexing together were 9.7 and 9.8.

## What each change gained

ef68a6c8 and the same with these changes ran three times in turn on 32 vCPUs, with thin LTO. Each change has threads of its own, so one pair of builds tells them apart. [The allocator's changes](returning-memory.md) were in too.

```sh
B="forewarn bench --workload checkout --size 1GB --wallets 150000 --cache 200MB --budget"
$B --rate 20000 --warm-up 4 --seconds 10                              # calm
$B --nodes 4 --leader-cores 6 --rate 60000 --warm-up 8 --seconds 14   # overloaded
```

Figures are µs a payment in each run. Threads there take about twice what they do on nine machines. The host was busy in the first pair, whose overloaded runs are left out: the old build's gave 5,900 a second, and the new one's 34,400.

| Change | Threads | Before | After |
|---|---|---|---|
| A block is written together with its pass | A follower's log, calm | 6.7, 6.5, 6.8 | 4.7, 5.0, 4.8 |
| | The leader's, overloaded | 2.3, 2.0 | 1.6, 1.4 |
| A vote is counted on its link's thread | The leader's incoming links and teller, calm | 37.7, 38.8, 37.2 | 36.7, 36.9, 33.6 |
| | The same, overloaded | 6.6, 6.1 | 6.2, 5.5 |
| Postings are sorted by dealing them into piles | A follower's index flushes, calm | 0.9, 0.9, 0.8 | 0.7, 0.7, 0.6 |
| And merged so, in batches, not through a heap | Its index's upkeep. **Not shown** | 1.6, 1.5, 1.4 | 1.6, 1.5, 1.3 |
| Sealers' helpers do not yield, and work that they have not begun is taken back | Sealers, calm. **Within the noise** | 27.8, 28.9, 27.1 | 28.4, 27.4, 25.5 |
| The applier keeps such a helper, where it started a thread for each large block | It and ended threads on a follower, overloaded. **Not shown** | 11.8, 11.7 | 11.5, 11.1 |
| All | The leader, calm | 169, 172, 162 | 171, 167, 154 |
| | A follower, calm | 90, 89, 84 | 92, 87, 79 |
| | Receipts a second, overloaded | 36,100, 40,300 | 37,800, 41,500 |
| | Mean ms from sealed to shown, calm | 8.7, 9.2, 8.1 | 11.1, 8.6, 8.0 |
| | p99, calm | 47, 50, 45 | 57, 48, 49 |

**That is about 3% of each node, and no shorter wait.** The log saves a quarter and not half, probably because its bytes cost the same, and a block and an earlier pass often shared a sync already.

The helpers stay for what nine machines showed, and one cannot. There an overloaded leader's sealers were scheduled 4,800 times a second, and waited for a core 2.6 times as long as they ran, though less urgent preparers waited 1.4 times.
A pool's idle threads yield dozens of times before they sleep. And a thread's end unmaps memory, which waits for every core.

## What failed

| Attempt | Result |
|---|---|
| The applier's helper only hashes, and the applier adds to the sums | The same CPU, 8.1 µs against 7.9, but 7.0 of it on the applier's own thread against 5.6. One profile each |
| The teller waits for a note without taking it, so that no vote can overtake one | That wait spins and yields. A vote that overtakes a note costs at most a second check |

I took the 2.5-3.5 µs of ended threads for the price of starting them. It was merges and the sums' own work.

## What is left

A leader's profile, with blocks of 430, on a busy machine:

| Thread | µs | Its largest parts |
|---|---|---|
| Sealers | 14.1 | [The lattice](lattice-on-followers.md) 3.3, the kernel 1.9, zstd 1.8, gathering writes about 1.1, copies 0.8, Keccak 0.7 |
| The applier and its helper | 7.9 | The sums and prints 2.3, the cache's entries 1.0, comparing old values 0.8, the store's buffer 0.5 |

Half of the entries' samples wait on prefetches, and over a quarter on locks. A write takes 216 bytes in memory, and is read cold by half a dozen passes. Making it smaller is the next step, and would shrink the recent blocks too.

A costly call's check still holds up its block. In the ninth run's `mix`, such calls were last for 1-5% of the wait, and stand-ins for 23-65%, so it was left.
