# Where a payment's time goes

**Problem.** The first budget by stage came from stamps on sampled transactions, which needed a patched build, log files from every machine, and their clocks' offsets.
Tuning needs one after every run, on machines that the generator can only scrape.

| Option | Result |
|---|---|
| Stamps that travel with a sampled transaction | They give each stage's tail and each hop. But they change the protocol and need a common clock. Used once, and not kept |
| A histogram for each stage | Quantiles of stages do not add up. Reasoned |
| **Sums of time, each by its own node's clock** | Chosen. Means add up, so what is left of the node's time is the hops, and what is left of the client's is outside the nodes |

Most stages are added once for a batch or a block. The outbox is its length times the time that passes, which needs no stamp on a transaction.
Only `waking` costs each call a reading of the clock and an atomic addition. That cost was not measured apart.

CPU time by thread is read from `/proc` at the scrape, and not on a timer: a reading that is half a second old is a tenth of a five-second phase.

## Left

- Means hide which stage makes the tail. The followers' own p50 and p99 show at least which machine does.
- `/proc` counts hundredths of a second for each thread, and what that rounds away goes to `ended`. At 3,000 payments a second for a few seconds that was 4-15 µs a payment.
