# T5: the HTTP bank and the uncapped flood had left their scenarios

Status: partly fixed

**Found** when the project's history was read for weakened tests.

**Cause.** The bank that resends after 3 s failed over HTTP. It was given more connections, and then WebSockets, so no run had it over HTTP.
The flooding sender was given `--queue 8000` in a commit about something else, so it dropped what it could not send.

**Fix.** `bank` has `after-3s-http`, and `flood` has `uncapped` and `uncapped-far-nonce`, with the flags and conditions that they first had.
The eased runs stay beside them, since the manual's figures are theirs, and it now says which client each figure had.

**All three miss,** with nine nodes and the generator on 32 vCPUs. [The manual](../earlier-figures.md#floods-and-overload) has the figures, beside 0.3.0's and those with the audit off.

| Miss | In 0.3.0 | Cause |
|---|---|---|
| The bank never catches up | Too | [Its connections fill at a gap](H18-pile-after-a-short-cut.md). `a_bank_whose_connections_fill_at_a_gap_catches_up` is expected to fail |
| Other payments are refused 4 to 9 s after the overload | No | Mostly the audit: without it, 28 of 100,000 were. The machine carries less, so senders' arrears last longer, and the generator was still 1 to 2 s late. The share for a pile was not timed alone |
| The uncapped flood gets 7-19% of other payments refused | No, though their p99 is over 200 ms | The audit, on a machine that the flood has filled, and [the flood's share](#the-flood-keeps-a-third-of-the-leader). They are refused for the leader's backlog. None was with the audit off, or on five nodes |
| Some of the flood is neither applied nor refused | Too | Partly the generator, which gave a call up 15 s after it fell due, even if it had only just sent it. In 0.4.0 these two runs let a refusal within 15 s of the sending count, which was weaker than their first condition. That condition is back, and the report counts such refusals apart, so a miss can be told from a call that never got a verdict. The rest [timed out behind gaps](#calls-that-timed-out-behind-gaps), which is fixed |

[Having the audit give way](H-audit-delays-payments.md) did not mend the second or the third. With `SCHED_IDLE`, which leaves it no floor, one run still refused 1% of the others.

## Calls that timed out behind gaps

In real runs the count of undecided calls followed that of `timeout` errors: 14,001 and 14,008, 58 and 58, 1,329 and 1,356. A job's 8 s began again whenever a lower nonce came, and a sender in overload fills gaps for as long as that lasts.
So its high nonces waited past their calls' 10 s.

Once the overload rule has refused one of a window's jobs, each job's 8 s now run from its own coming. `a_flooder_that_fills_its_gaps_slowly_has_every_verdict_in_time` in `pipeline/tests/pipeline/flood.rs` waited 19 s before the fix.
After the bank's overload, 0, 9 and 1 calls timed out with it, and 4,448 and 16,532 without; a third run without it did not end in time. Why a few still do is not known.

**Cost.** Such a sender is refused after 8 s even if its call would have waited longer. The sweep looks at each job of such windows twice a second.

## The flood keeps a third of the leader

Admission does refuse the flooder first. But a job's turn counts its sender's backlog only twice, so what was admitted gets a third of the leader, whatever the others need.
If they need more than the rest, they queue until they are refused. The made-up clock shows it: others at 70% of the leader's capacity had 636 of 11,200 refused.
`a_flood_gets_only_what_the_other_senders_leave` failed, until [runs were paced](../paced-runs.md). The rule is 0.3.0's too; the audit leaves less of the machine, so the same load now crosses that line.

**A fix that was dropped.** Once one payment of each sender came to half of the standing limit, the jobs of any sender that held a quarter of it went behind the newcomers again. On the made-up clock none was then refused, at 70% or 90%, and that test passed.
On nine real nodes it showed no clear gain, and signs of harm. These are three alternating runs on a busy host. The second column also has the fix above.

| | 8eac4f0 | With the change |
|---|---|---|
| The flood: others refused, of 200,000 | 39,165, 12,244, 3,563 | 28,847, 0, 7,254 |
| The flood's receipts a second | 1,289, 2,416, 2,839 | 48, 3,053, 3,275 |
| The bank: thousands of receipts a second just after the overload | 18, 15, 14 | 10, 9, 14 |
| And 4 to 9 s after it | 23, 16, 18 | 10, 9, 22 |

With the flood held to 48 a second, 14% of the others were still refused. So the share is not the only cause. The likely other is the CPU that it takes to read, check and refuse the flood on the same machine.
That has no test of its own: the made-up clock charges no CPU.

## Refusals after an overload

The same share shows here. A bank falls behind during the overload, and once its resends have filled its gaps, its arrears take their third of the leader.
On the made-up clock, with a bank of 4% that resends after 3 s, others at 50% or 70% of the leader's capacity were refused only in the first second after the overload.
At 90%, about 350 were refused 4 to 6 s after it, and without the bank none. So a machine that carries less, as with the audit, crosses that line.
`a_banks_arrears_get_nobody_else_refused_after_an_overload` failed too, until runs were paced. It had 4% refused, where real nodes have 13-81%, so the machine's CPU is likely most of it.
