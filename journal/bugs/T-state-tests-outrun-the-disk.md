# The state tests' clock outran the disk

**Seen.** At a load average of 400, 28 of Ethereum's state tests failed: one with `txpool is full`, and 27 with "a hint changed the result".

**Cause.** The harness moved its made-up clock 20 ms on each turn of a busy loop, while the store's reads were real. A slow read then lasted for minutes of that clock,
and the leader refused the transaction as overdue. A refusal in one of a case's three runs counts as a changed result. No run computed a different one, as far as the log shows: it does not print the 27 verdicts.

**Fix.** The clock stands still while a preparer or a lane waits for the disk. The cases and their checks are the same.

## Reproduced

The test now prints both verdicts. All 11,202 cases ran on 48 threads held to four cores, at a load average of 130-160. Two temporary switches brought back the old clock, and refused workers a queue of their own in the kernel.

| Workers read through | The old clock | The present one |
|---|---|---|
| Their own queues | None failed | None failed |
| The disk's one thread | **4,352 failed**, 4,020 of them with "a hint changed the result" | None failed |

In every one of the 4,020, one of the two verdicts was `Overloaded`. The other 332 were `txpool is full`. No two runs that executed a case differed.

**Load alone was the wrong guess.** A worker's own read of a cached page ends within the call that starts it, so the clock cannot pass it.
A worker uses the disk's thread once three quarters of the machine's `fs.aio-max-nr` are taken, as by many clusters at once. That this was so during the first 27 is inferred: it was not recorded.
