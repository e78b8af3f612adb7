# Sites

**Problem.** Three sites 30 ms apart already worked, but the cluster did not know of them. An operator could not see which site's loss would stop payments. The lead stayed wherever a failure left it,
and copies crossed between sites at random. With three of five members lost, the balancer served nothing, not even an old balance. [The manual](../docs/sites.md) has what was built.

Options below were weighed by reading the code, unless they have figures.

## Where the names are

| Option | Against |
|---|---|
| A setting on each node, announced to the log | A node that is down or new has said nothing, which is when the name matters. A change needs a restart |
| A field of a member, in the log's lists | Renaming would be a change of members, and replicas are not in those lists |
| **An operator's order, in [the cluster's state](cluster-state.md)** | A node with no data knows no names |

Consensus never reads them. A quorum that had to span sites would make 3, 2 lose no receipt, but then the smaller site's loss would stop payments too. With three sites a plain majority already spans two.

## What `restart` and `remove-node` refuse

The first idea was to refuse whatever leaves a site critical. With 2, 2, 1 every restart does, and with two sites one always is. So a command is blamed only for a site that it *adds*, and a restart only for one that it would
not add at full strength. The check is the command's own, on a survey, so two commands at once can both pass it. The check that payments need, of a majority, stays with the leader and the log.

`replace-node` is not checked. After a disaster its new node may have to go to a site that has enough already.

## The lead's return

[Two rules](fittest-leader.md) already moved the lead: one for an illness, and one for a slower machine. A third could take turns with either for ever.

| Option | Why not |
|---|---|
| Priorities in elections | It changes consensus, and lengthens the very failover in which the preferred site is gone |
| A handicap on `work` outside the site | Any factor has a ratio of machines at which the lead hovers |
| **The preference narrows the ranking's candidates** | Chosen. Power moves the lead neither in nor out, so those two cannot take turns. The heir warms its cache during the wait, as for any handover |

- An illness outranks the preference. One that comes with the office vanishes from a node that has handed over, so that node would look fit at once. The return would then use up the four handovers that illnesses may have, and leave the lead on the ill machine. So it is no candidate while its handover counts.
- Crashes and flapping links are bounded apart: each return triples the next wait. Every node counts the returns that it sees, which needed no message. On simulated machines, a site that lost the lead 2 s after each return got it at most five times in any half hour, over three hours.
- The heir is in the leader's own site, and is lost with it. The next leader then has only the sampled warmth of any follower. One machine's failure or restart is far commoner. What that costs at full load was not measured.

## Near copies

A node with no data knows no names, so the donor says how far it is, in the description that it already sent. Timing that answer would need no names, but zones are a millisecond apart, and less than a busy node's jitter.

**The first version failed its test.** It had one flag, *near*, and only sorted by it. A search ends 50 ms after the first follower answers, and on a busy machine the one near node was later than that. Now a donor says *far* if it knows
of a nearer member, and such an answer does not end the search for a second.

Five standby replicas in one site took one stream across the link: the first followed a member, and the other four followed it.

## Reads with no leader

A second health check was not enough. A site that is only cut off would then answer `latest` from the past, for as long as the cut lasts, while the majority went on. Failing `/health` had been the guard against that.
A second port for clients that accept old answers would leave the others with nothing. So the balancer's fallback sends a header with which `latest` fails, and named blocks are served on the usual port. It takes no WebSocket, whose calls have no headers.
The price is a second list of nodes in HAProxy's file.

## The fault run

Its first run with sites found that `set-site 1,4,7 --none` took the ids for a site's name. No test had tried that flag.

## Can a follower learn of a commit sooner?

Not built. 0.4.0 took two round trips outside the leader's site, where the floor is one. Since then [a block is shown only once its pass has committed](verified-position.md), which can make it three. Each step here crosses between sites once:

| Step | Today | A | A and B |
|---|---|---|---|
| The payment goes to the leader | ½ | ½ | ½ |
| The block goes to its checker, which is the payment's gateway | ½ | ½ | ½ |
| The vote comes back | ½ | ½ | |
| The pass goes out | ½ | ½ | |
| It is acknowledged, and the commit is announced | 1 | | |
| Round trips | 3 | 2 | 1 |

Nine real nodes, three in each site, with a round trip of 100 ms from a proxy so that it stands out from the machine's noise. Cells are the least and the median, in ms, of 60 payments sent one at a time. One run each, at a machine load of 110 to 270:

| | At a follower in the leader's site | Elsewhere |
|---|---|---|
| Quiet | 107, 112 | 222, 228 |
| Quiet, `audit_share = 0` | 108, 116 | 213, 221 |
| Beside the fault run's clients, at the other sites | 228, 356 | 315, 422 |
| The same, `audit_share = 0` | 116, 195 | 251, 341 |

The proxy queued under load, and in the third row the clients stopped before the last payment, so only the least times are worth much. **The guess was three round trips even when quiet.** It is two. By the code, a stand-in in the leader's site
wins the race for a late share, out of a budget that load exhausts; no counter was read to confirm that. Blocks pass in order, so one far share delays the near payments too.

**A. A follower counts acknowledgements itself.** The followers of a site tell each other what they have synced, and the leader says when it has synced too. A node that knows of the leader and four more, in one term, knows what the leader would know.

- It saves a whole round trip only if the leader's site and the follower's make a majority, and the leader's site's acknowledgements travel with the entry or just behind it. With 3, 3, 3 that is five of those six. If two are down, it waits for the third site, and saves a half.
- The rule is not plain Raft's. Only *trusted* followers count, only entries of the leader's term, and a change of members needs two majorities. The leader alone knows whom it has admitted, so that must travel too, and a follower that restarts must not be counted by its old word.
  [The argument for old disks](../docs/consensus.md#why-nothing-is-lost) rests on a leader's count, and on a node's being admitted only by a commit that the leader saw. Both need proving again, and the model check extending.
- It costs each follower about three more messages a block. At the 47 µs that [a message was found to cost](split-check.md), and 250 blocks a second, that is 0.04 of a core.

**B. Check without the far vote.** Either the leader's site checks everything, or a gateway shows a block on its own check. The first moves a check of 150 to 250 µs a payment, with its cold reads, onto two followers: 3 to 5 cores between them at 20,000 a second, and 9 to 15 at 60,000.
The second is the design that the model [refuted](verified-position.md#the-designs): a successor cannot know what was shown.

So yes: A would save 30 ms of about 90 at sites 30 ms apart, for a change to the commit rule. Nothing known reaches the floor at full load without giving up a promise, or buying cores. The target is a p99 of 250 ms, and 0.4.0 measured 106 to 172.
One more round trip should still fit, but that has not been measured on separate machines. The preferred site saves the same round trip for most payers, with no change to consensus.
