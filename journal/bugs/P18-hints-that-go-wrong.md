# P18: with no usable hints, a saturated leader is slower than with `self` warming
Status: open

**Found by** the review of known issues: the scenarios had last run on a busy machine.

165505b9 and cf702dd6 ran `bench --scenario hint-faults` alternately, on a quiet machine, with `checkout` at 23,000 a second on `gp3`. No result was wrong.

| Receipts a second | 165505b9 | cf702dd6 | Cold reads a payment, in all six |
|---|---|---|---|
| `self` | 12,701; 10,958; 11,116 | 11,529; 11,230; 12,871 | 7.8-8.1 |
| Missing | 10,004; 11,631; 11,652 | 10,280; 10,079; 11,827 | 8.6-8.9 |
| Late | 11,108; 12,641; 11,005 | 12,980; 12,075; 10,058 | 8.6-9.1 |
| Forged | 10,245; 10,223; 10,190 | 10,230; 10,205; 10,160 | 8.6-8.7 |

Eight of those 18 runs miss 90% of `self`. Late hints are no worse than missing ones, and forged ones are at the low end of those. The disk is at 98% in each.
**The likely cause** is the cache: 66% of reads hit, against 69% under `self`, which keeps no witness sums there. That was not isolated, and no fix was tried.

An earlier series had eight cases in each run. Its limit of time was too short, so four of six runs gave nothing, and all of the new code's. In the two of 165505b9, `self` gave 11,620 and 12,190, flooding hints 19,975 and 22,456, lagging ones 19,642 and 18,257, and forged ones 10,373 and 10,044.

**Not run:** `eviction`, `lagging`'s own scenario, floods on the new code, and the load under which 27 state tests said that a hint changed the result.
