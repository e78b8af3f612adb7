# Each removal refused payments

## The problem

Nine nodes were replaced in turn behind HAProxy. Each removal refused payments for one or two seconds: 303 of 44,922 on one machine, and 22,889 of 6 million on nine.
A removed node refuses at once, and a balancer notices only at its next checks. `restart` had drained nodes for that reason, and `remove-node` had not. The test of replacing every node had one client, which always paid at a node that stayed.

## Decisions

| Option | Verdict |
|---|---|
| A removed node goes on forwarding for a while | Members heed nothing that its keys say, and must not. Reasoned |
| Refuse with 503, so that the balancer tries another | It helps only HAProxy, and no call that is already under way. Reasoned |
| **Fail `/health` first, as before a restart** | `--drain` means the same in all three commands |

The drain is a lease, so a command that is interrupted does not keep a member out of service. A removal that is refused ends it at once.
A leader that is removed now also waits for a successor with a warm cache. In the drill the lead moved nine times, each time to the next node to go.
