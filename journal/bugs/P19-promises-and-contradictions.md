# P19: promises were weaker than the changelog said, and the documents contradicted each other

**Found by** the review of the promises, which compared 0.5.0's documents with 0.4.0's, the brief and the design.

## The 27 weaker promises

0.5.0's changelog now has them, each with what it pays for.

| Promises | Outcome |
|---|---|
| Durable, old hashes, `verify` and `replay`, a backup's reading, copying after an absence, the scrub of a volume | The price of bounded history. A backup now fails once its reading is a week behind |
| Faults in a power cut, an empty disk beside absent members, `recovering`, forced starts, `data/alarm`, the audit's wait, `latest` and programs in a halt, `not filled in`, balancers' headers, `fromBlock`, 88 MiB, a run's 3 s, an invalid timeout | The price of a fix |
| 64 unapplied entries at a start | Not weaker: a block has two entries, so it is still 32 blocks |
| A moved archive folder, a backup without heads | Fixed, under L25 and L29 |
| A sealed entry that is damaged everywhere; the bound on memory | Bugs: H2 and H29 |
| The heir's 200 ms; 2^-62 for a forged witness | **Not restored,** though they pay for speed and not for a fix. The first spares a failover a cold leader. The second is three guesses in place of one, and restoring it would change what every witness holds |
| The README's figures | **Not restored.** Loads of a minute need nine machines. It says that its steps take 7-10 s |

## The 23 contradictions

| Between | Settled by |
|---|---|
| Two independent archives, and one shared folder | See the bugs of archives |
| No false "none", and an empty page | The stronger holds: such a page has a cursor, and the next gives the error. `statements.md` says so |
| `recovering`; Checked's fourth exception; when a node counts as a fault; a slow follower; a backup's oldest block; `restore`'s sources; "every result checked"; 60,000 a second; the manifests' disk | The page that was wrong now says what the system does. None of the stronger statements can be kept without undoing a fix, or the bound on history |
| The changelog's one narrower promise; the README's exceptions and issues | Both are complete now |
| A failed volume at a cold start; keys and `disallow`s after a restore; replicas and cold starts | Fixed, under H27, X11 and L31 |
| "Critical", and no alert on sites | `ForewarnOneSiteFromStopping`, with a test of the rule |
| The brief's and the design's promises with no exception: never lost, what cannot be detected, hints and order, `undated`, a final answer in 5 s | `promises.md` keeps its exceptions. Each has its argument in this journal |
| Rates, sizes and downtime | Missed or not measured, as `performance.md` says |
| The bound on memory; what needs a key | Bugs: H29 and X6 |

## Limits among the known issues

Rows that were limits or costs have moved to their pages. Those with a test that is expected to fail stay, and so do those whose cause is not known and that no page has.
