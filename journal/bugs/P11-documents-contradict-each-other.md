# P11: the manual named deadlines, and contradicted itself in 16 places
Status: fixed

**Found by** the model that listed the promises.

**Cause.** A fact stood on two pages, and only one was changed. Signed deadlines were planned and never built, and `programs.md` still listed them.

**Fix.** Only words changed, but for 7. There is no test or script. The README's share of 3 and 16 is with that file.

| | The pages now say |
|---|---|
| 1 | Nothing of deadlines |
| 2 | `/health` fails on an alarm that stops payments: removal, the audit's, or the disk's. Other alarms leave it up |
| 3 | The tolerated flipped bits are on disks. A leader that computes wrongly is excepted |
| 4 | Programs and stretches must give revm's results, and a difference is a bug |
| 5 | A failover refuses payments only near the cluster's limit |
| 6 | Losing `settled` gives `undated` for 2 s |
| 7 | The product changed: [a second try is never refused falsely](W4-balancers-retry-denies-a-payment.md) |
| 8 | `status` also fails for a member that is not serving |
| 9 | A stopped cluster resumes once all answer, unless too many disks are old or damaged |
| 10 | Subscriptions never end in silence, pause while memory is short, and are closed on a halted chain, where reads go on |
| 11 | No call must be sent to the same node twice, and a filter depends on its node's life |
| 12 | The smallest cluster has four members |
| 13 | A halted cluster gives an unchecked backup. After `clear-halt`, backups pass their check |
| 14 | A hold ends after 1 s once half of the leader's memory for jobs is taken. A nonce 16,384 ahead is refused for load beside others, and as too high alone |
| 15 | `worker_threads` covers requests too, and the sample output has this version |

**Cost.** None.
