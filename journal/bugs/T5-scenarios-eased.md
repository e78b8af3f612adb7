# T5: the HTTP bank and the uncapped flood had left their scenarios

Status: partly fixed

**Found** when the project's history was read for weakened tests.

**Cause.** The bank that resends after 3 s failed over HTTP. It was given more connections, and then WebSockets, so no run had it over HTTP.
The flooding sender was given `--queue 8000` in a commit about something else, so it dropped what it could not send.

**Fix.** `bank` has `after-3s-http`, and `flood` has `uncapped` and `uncapped-far-nonce`, with the flags and conditions that they first had.
The eased runs stay beside them, since the manual's figures are theirs, and it now says which client each figure had.

**All three miss,** with nine nodes and the generator on 32 vCPUs. [The manual](../../docs/performance.md#overload-and-hard-traffic) has the figures, beside 0.3.0's and those with the audit off.

| Miss | In 0.3.0 | Cause |
|---|---|---|
| The bank never catches up | Too | [Its connections fill at a gap](H18-pile-after-a-short-cut.md). `a_bank_whose_connections_fill_at_a_gap_catches_up` is expected to fail |
| Other payments are refused 4 to 9 s after the overload | No | Mostly the audit: without it, 28 of 100,000 were. The machine carries less, so senders' arrears last longer, and the generator was still 1 to 2 s late. The share for a pile was not timed alone |
| The uncapped flood gets 7-19% of other payments refused | No, though their p99 is over 200 ms | The audit, on a machine that the flood has filled. They are refused for the leader's backlog. None was with the audit off, or on five nodes |
| Some of the flood is neither applied nor refused | Too | Partly the generator, which gave a call up 15 s after it fell due, even if it had only just sent it. In these two runs, a refusal within 15 s of the sending now counts. `a_payment_that_was_sent_as_its_time_ran_out_still_has_its_refusal_noted` shows that. Some hundreds remain, and once 3,160, for a cause that was not found |

[Having the audit give way](H-audit-delays-payments.md) did not mend the second or the third. With `SCHED_IDLE`, which leaves it no floor, one run still refused 1% of the others.

The last three have no test. They have been seen only under a load that takes a whole machine. The made-up clock charges no CPU, and there the tests of the same rules pass.

**Cost.** None.
