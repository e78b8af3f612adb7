# The least time between blocks

**Problem (P14).** At 100 payments a second nearly each has a block of its own. Ponder fetches every block, and at first allows itself 20 requests a second. After 40 s it was 3,263 blocks and 36 s behind.

| Option | Verdict |
|---|---|
| Space blocks out by default | Every payer would wait 100 ms more, against a target of 100 ms in all |
| Tell Ponder's users to use a WebSocket | It stayed within 3 s of 0.4.0. On a machine four times oversubscribed it indexed about 60 blocks a second and fell 25 s behind, and in another run it stopped answering. Each block costs it CPU |
| Show indexers merged blocks | Two numberings of one chain. Not built |
| **A setting, off by default** | The leader keeps its open block open. A full block, or a change of rules, still ends it |

The idle second's empty block obeys it too, by being owed and not cut. The limit is 500 ms, since a final status may need two more blocks and must come within 2 s of its deadline.
It is a node's setting, not the cluster's: a leader with another value changes no result.

## Measured

[The manual](../docs/tools.md#the-block-interval) has the cost: at 200 ms, p50 goes from 17 to 124 ms, and p99 from 41 to 229.
With that interval Ponder 0.18.9 indexed each of 1,500 payments once, sent at 100 a second through a rolling restart. They made 79 blocks, and it ended one behind.

Four payers that each wait for their receipt made only 20 payments a second, where they had made 100. So the setting suits payers that sign ahead.

**At the default Ponder still falls behind.** The fault script `ponder-falls-behind` fails there, and passes with the setting.
