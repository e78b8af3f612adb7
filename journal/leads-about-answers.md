# The leads of five testers of 0.5.0

The testers of the core, the state, reads, the record and public bug reports each ended with leads that they had no time for. This is what became of all of them.
The runs that are named here were on five real nodes, on a crowded machine. "Not reproduced" is no proof: the testers left no scripts for their leads.

| Tester | Lead | A wrong answer? | Outcome |
|---|---|---|---|
| Core | A hot counter picks a cold slot whose absence would make a loop endless. 53 of 200 calls were applied | No: refusals | Not reproduced. All 200 were applied, on 0.5.0 and now, with a bare loop and with one of precompiles. The second did [stall checkers](bugs/X9-checker-runs-on-guesses.md), which is fixed |
| Core | A walk of a list with a sentinel took 1.6 s with a large gas limit | No: delay | Not reproduced. With 7 and 31 links, at a follower and at the leader, p90 was under 75 ms with either limit, on 0.5.0 and now |
| Core | A keyless deployment is told that only the cluster sends there | Yes | [Fixed](bugs/W23-keyless-deployment-is-called-a-system-transaction.md) |
| Core | A long MODEXP in a lull held payments for 0.7 s | No: delay | Not reproduced with five sizes: no payment waited over 40 ms, on 0.5.0 or now. The two longest calls were refused instead |
| Core | An authorization takes a payment's nonce, and its status is an error for ever | No: an error | [Fixed](bugs/H31-final-status-turns-into-an-error.md) |
| Core | Calls that never pay use up the budget for traces | No: delay | Open, and a known issue. Not tried here |
| State | Another key's checksum disputes a right value | No: an error | [Fixed](bugs/H28-checksums-tags-collide.md) |
| State | `init --genesis-from` a trimmed cluster | No | [Fixed](bugs/P-genesis-from-a-trimmed-cluster.md) |
| State | Nothing checks a copied genesis state, and a wrong one condemns a sound store | Errors, and after a halt a wrong old value | Reproduced, and [fixed](bugs/H-wrong-genesis-condemns-sound-stores.md) for every copy. That file says what is left |
| State | The check of a copied store may start a merge | No | Right by reading, and [fixed](bugs/H-wrong-genesis-condemns-sound-stores.md). Not reproduced at full size |
| State | A failed save leaves `sums.tmp` | No | Reproduced in a unit test, and [fixed](bugs/P-failed-save-leaves-its-draft.md) |
| Reads | After `accept-loss --period`, an emptied node refuses known receipts | No: an error | [Fixed](bugs/H31-a-lost-period-stops-a-new-nodes-hashes.md) |
| Reads | One client slows another's archived pages | No: delay | [Fixed for buckets](bugs/H31-feed-reads-one-archived-block-at-a-time.md). A slow folder is a known issue |
| Reads | A wide subscription barely catches up | No: delay | [Fixed](bugs/H31-wide-poll-reads-every-block.md) |
| Reads | `forewarn_getBlockByTime` fails with a sound archive | No: an error | [Fixed](bugs/H31-a-block-by-time-fails-during-a-merge.md) |
| Reads | `validation` passes a call whose deadline is over | Yes | [Fixed](bugs/W20-simulation-ignores-scheduled-rules.md) |
| Reads | A subscription reads archived blocks one at a time | No: delay | [Fixed](bugs/H31-feed-reads-one-archived-block-at-a-time.md). Its rate is a known issue |
| Record | A change of quota brings a role back | Yes | [Fixed](bugs/X12-change-of-quota-gives-a-role-back.md), from cluster version 6 |
| Record | A page for 1,000 accounts never fits its time | No: an error | [Fixed](bugs/H31-wide-feed-never-resumes.md) |
| Record | -32603 where -32002 is promised | The wrong code | Reproduced, and [fixed](bugs/P-unconfirmed-value-is-an-internal-error.md) |
| Record | A replica with a full disk passes `/health` while late | No | [Not reproduced](bugs/H30-replica-with-a-full-disk.md) |
| Public | An authority that excludes one node's name is taken | No | [Fixed](bugs/P15-commands-that-mislead.md) |
| Public | A bucket's error shows its token | No: a leak | [Fixed](bugs/X14-token-reaches-status.md) |
| Public | ethers refuses a deadline where gas is free | No | [The manual has the way](bugs/P-ethers-deadline-where-gas-is-free.md) |
| Public | `AWS_CA_BUNDLE` is ignored | No | [Fixed](bugs/P-leads-about-buckets.md) |
| Public | `backup --follow 1ms` grows in memory | No | Not tried |
