# Timers that follow the leader's line

**Problem.** On nine machines at 60,000 a second, a third idle, a payment waited 2.6 ms to leave its gateway, 7.4 for its hint, 6.5 to be prepared and executed, and 7.9 in the open block and sealing. The floors add up to 2.8.
Five timers stood in series. Each had been [lengthened to save CPU](larger-batches.md), and each grew with the rate, whether or not CPU was short.

**Decision.** A timer grows with the leader's *line*, the time that its backlog will take. Two timers before the preparers became one, and a hinter's turn counts as part of its nap.
With a line of 60 ms each timer is about what it was, so a leader that is behind works as before. Gateways hear the line at each beacon, in a field that 0.6.0 has too.

## Each change by itself

One build without LTO and with [switches](../experiments/way-switches) ran each row three times, in turn, alone on 32 vCPUs without AVX-512. Four nodes took 22,000 `checkout` a second, so that a follower had its load of nine machines at 60,000.
The state was 1 GB, with a 100 MB cache and `io2`. A run was 4 s, after 3 s of warming up. No answer was wrong. Cells are medians, in ms or in µs a payment. The machine's speed drifted by about 5%, which hides most changes in CPU.

| | p50 (range) | p99 | Outbox and hint | Preparing and executing | Open and sealing | To the pass | The leader | A follower | Blocks a second |
|---|---|---|---|---|---|---|---|---|---|
| Before | 37.4 (36.4-37.4) | 56 | 11.8 | 6.0 | 5.2 | 8.4 | 140 | 156 | 245 |
| **Messages 1 ms apart, not 4** | 34.8 (33.0-35.8) | 53 | **10.3** | **5.2** | 5.0 | 8.5 | 143 | 157 | 244 |
| **One timer before the preparers, and another woken at 32, not 128** | 33.8 (33.5-35.4) | 53 | 11.7 | **3.9** | 4.8 | 8.1 | 143 | 152 | 246 |
| The same with no timer | 32.3 (31.9-34.5) | 49 | 11.4 | 3.6 | 4.6 | 7.4 | 137 | 148 | 245 |
| With the timer, and a long batch split among sleeping preparers | 32.5 (32.2-34.5) | 49 | 11.7 | 3.3 | 4.7 | 7.7 | 143 | 152 | 247 |
| **A hinter's turn counts in its nap of 500 µs** | 34.6 (34.5-37.0) | 56 | **10.3** | 5.9 | 5.0 | 8.2 | 137 | 152 | 243 |
| The same, of 250 | 34.3 (32.7-37.6) | 57 | 9.9 | 5.8 | 4.9 | 8.6 | 137 | 154 | 244 |
| Of 500, and another hinter woken at 24, not 48 | 33.0 (32.5-36.1) | 54 | 9.9 | 5.7 | 4.7 | 7.7 | 137 | 158 | 245 |
| **Blocks of 3 ms** | 34.8 (32.6-36.5) | 52 | 11.7 | 6.1 | **3.7** | **7.2** | 142 | 156 | 311 |
| Of 2 ms | 34.4 (31.5-35.6) | 52 | 11.9 | 6.1 | 3.3 | 7.3 | 147 | 159 | 364 |
| More of sealing side by side | 38.0 (36.0-39.0) | 58 | 12.0 | 6.1 | 5.5 | 8.8 | 143 | 158 | 244 |
| **The four in bold, which were kept** | **27.6** (25.9-28.9) | 41 | 8.3 | 3.4 | 3.6 | 7.1 | 156 | 162 | 318 |
| Those, with 250 µs, 24, 2 ms and that sealing | 25.5 (24.3-25.6) | 41 | 7.8 | 3.2 | 2.8 | 7.0 | 170 | 180 | 459 |

So the way to the proposal went from 23.0 to 15.3 ms. While the line is short that costs the leader 12% more CPU and a follower 4%. The leader's incoming links took 17 µs against 11, and its preparers 56 against 49.

## Near the limit

Six nodes fill that machine at about 35,000 a second. Each cell has three runs.

| Offered | | p50 | The leader | Its preparers | A follower |
|---|---|---|---|---|---|
| 32,000 | Before | 59, 47, 63 | 147, 142, 150 | 53, 52, 56 | 125, 119, 127 |
| | The four | 56, 38, 76 | 152, 153, 155 | 56, 55, 59 | 127, 120, 130 |
| 36,000 | No gathering, and admission's old timer | 150, 88, 87 | 140, 136, 136 | 59, 53, 53 | 120, 119, 119 |
| | The old gathering, and no timer in admission | 80, 63, 69 | 135, 134, 135 | 53, 51, 52 | 118, 116, 116 |
| | A gathering of 0.4 ms alone, and another preparer at 32 | 186, 81, 81 | 155, 142, 137 | 68, 58, 55 | 123, 118, 118 |
| | The same, with long batches split | 187, 98, 107 | 149, 142, 145 | 66, 61, 63 | 119, 118, 119 |

The old timers at 36,000 gave 738, 46 and 106, so those rows show little of waits. They do show that small batches of fixed size cost the preparers a tenth or more just when CPU is short. That is why one timer stays, and follows the line.

**The highest rate was not measured with only these changes.** At 32,000 they cost the leader 3-7% and a follower 1-3%, so a leader that is the limit may lose about 5% of the rate at which p99 holds.

On nine machines, one run of 15 s each compared 505a2213, which has much else too, with 0.6.0. At 60,000 the leader took 67 µs in both, and offered 80,000 it carried 75,900 against 69,000. At 20,000 it took 107 µs against 94.
At 60,000, preparing took 4.4 ms, and the open block and sealing 4.3. The hint took 11.2.

## Not kept

| Idea | Why |
|---|---|
| Splitting a long batch | It gains 0.6 ms in calm, and cost the preparers about 5 µs at the limit. It would need to follow the line too |
| More of sealing side by side | A guess from the parts' costs was a fifth less. It gained nothing: for blocks of 90, the extra wake-ups probably take what it saves |
| Sealing while the block fills | Not built. The write set, its lattice, the trail and zstd need the whole block, and are about two thirds of the chain. At best the rest is 0.7 ms of a 3 ms block's 2.2, and the row above suggests less |
| Blocks of 2 ms | 0.4 ms, for up to half as many blocks again, which are kept for years |
| More hinters, or shorter naps | 0.4 ms each. The first costs a hint 15% more |

## What stands in the way

- **The hint still takes 7.8 ms.** Its floor of 1.5 counts three reads at their mean. But a level waits for the slowest of several, which is about 0.8 ms on `io2`. And a hint takes 120 µs of this processor, so one hinter is nine tenths busy, and each level waits for its turn. This is reasoned: the parts were not timed apart.
- **No hand-off was removed.** What is timed between threads on the leader, `queued` and `ready`, is 0.6 ms, and half of that is the timer.
- Preparing and sealing now take about one batch's and one block's CPU time. They fall as that does.

## A wrong guess

The first series ran six nodes at 36,000, by the figures of a faster processor. The machine was saturated, and no wait could be read from it.
