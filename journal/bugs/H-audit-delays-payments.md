# Auditing every block delays payments

Status: partly fixed

**Found** by timing 0.4.0 against 0.3.0. [L19's fix](L19-wrong-block-goes-unnoticed.md) took `checkout`'s p99 at 20,000 a second from about 40 ms to 204-306, with nine nodes on 32 vCPUs.

**Cause.** The audit takes 0.8 of a core on each follower, which fills that machine. A thread of niceness 5 still keeps its whole slice, so each stage of a payment, and the generator, waited behind 24 of them.
It was no lock or disk queue: changing only the threads' scheduling removed most of the delay. Nor was a second cause found after e8d7912. Side by side, that had p99 125 and a run spoilt by the host, and 7dea443 had 136 and 264.

**Fix.** Between transactions, and with no lock held, an examiner yields. If another thread then ran, it rests eight times as long, for at most 20 ms. A pause earns an eleventh of its length as time without yielding,
so the audit keeps about a quarter of a core. Questions from a second follower have a thread of their own, which does not give way.

Each figure is one run of 6 s at 20,000 a second. A machine's first run tended to be slow, and the 144 was one.

| Examiners | p99 | Blocks audited meanwhile | |
|---|---|---|---|
| Niceness 5, as before | 136, 264 | | |
| The same, with a share of 1/8 | 38, 42 | 12% | It reopens L19 |
| Niceness 19 | 398 | 64% | |
| `SCHED_IDLE` | 51, 65, 52 | 62% | It has no floor beside a busy neighbour, and may be stopped under a lock that the applier needs. A small trial did not show the second |
| Yielding before each transaction | 74; 1,100 and 2,814 on a busy host | 73% | **A failed fix.** The audit's tester showed a ceiling of 300 transactions a second on busy cores, since each yield gave up a slice |
| With the floor, and no rest | 141, 113 | 69%, 78% | |
| With rests of 32 times the wait | 45, 49 | 37% | It fell behind at 15,000 a second too |
| With rests of 8 times, as now | 144, 45, and later 51, 47, 53 | 36%, 49% | It keeps up at 15,000 |

**Tests.** `a_turn_rests_beside_a_busy_thread_but_not_for_every_transaction` in `audit/src/rotation/examiner.rs` failed without the rest, and without the floor. A review found it weaker than the test before it, since one rest passed. It now also requires that the turn takes at most an eighth of its processor, which fails if only the first 20 transactions give way. The tester's script and `full_audit_falls_behind` exit 0.

**Cost.** A follower whose cores are busy audits less than before, so a wrong block may be found later.

**What remains.** Nine nodes on that machine cannot both pay 20,000 a second and audit it all: the audit falls behind, and raises its alarm. The share stays 1, because a follower with cores to spare carries its 2,500 a second,
and any lesser share leaves wrong blocks unnoticed for good. [The figures](../earlier-figures.md#one-machine) are also 15 ms worse than 0.3.0's, and [overloads](T5-scenarios-eased.md) are worse.
`the_audit_keeps_up_on_a_follower_with_no_core_to_spare` is expected to fail: beside a busy thread, examiners get a fifth of a processor, and need half. It stops failing once they neither rest nor run at low priority, which is the delay above.
