# Checked results on nine machines

## The question

One 32-core machine carries nine nodes to about 25,000 `checkout` a second, so it cannot say:

1. What does waiting for every share's check add to p99, at 20,000 and at 60,000 a second, against 0.4.0 on the same machines?
2. What is the other followers' p99 at 40,000, with one killed, frozen or starved?
3. Which stage binds now that the audit by whole blocks is gone?

The smallest cluster that answers is the nine-machine test: nine machines of 8 vCPUs, and one for the load.

## The first answer

Nine shared AMD EPYC machines 2 ms apart, 10 GB of state, a 500 MB cache and `io2`. The builds, 6726f4ed and 0.4.0, ran in turn on new chains:
`--workload checkout --fill-cache 40000 --rate 20000 --seconds 20 --then checkout:40000,checkout:60000 --budget`. No answer was wrong. The lead moved to a fitter machine in every run.

| `checkout` | 0.4.0: p50 / p99 | Its mean ms from sealed to shown | Checked: p50 / p99 | The same stage |
|---|---|---|---|---|
| 20,000 | 27 / 93, 22 / 49 | 7, 4 | 33 / 56, 43 / 96 | 16, 22 |
| 40,000 | 32 / 84, 37 / 90 | 7, 8 | 59 / 122, 73 / 198 | 31, 42 |
| 60,000 | 47 / 134, 52 / 170 | 10, 10 | 89 / 183, 73 / 139 | 47, 34 |
| 80,000, once | 60,400 a second | | 64,200 a second | |

**The check added 9 to 37 ms to the mean, where 15 may be added to p99.** One machine had shown no cost at all, since there the old audit's CPU slowed everybody.
Two machines were slower than the rest and failed `/health`, and every block waits for its slowest share. The check's threads took about 80 µs for an own payment.

| One follower, at 40,000, once | The others' p99 | Just before |
|---|---|---|
| Starved, `checkout` | 131 | 137 |
| Killed, `checkout` | 120 | 92, half a minute earlier |
| Frozen for 6 s, `pay` | 202. The median did not move until it thawed, and then doubled for 3 s | 44 |

The leader binds at about 64,000 in both builds, with 74-85 µs a payment beside the tunnel. Followers take 61-63 µs of each payment, where 0.4.0 took 64-69 and skipped most of its audit.

## The second question

One machine cannot carry these rates, and its nodes are all equally quick.

1. Do the changes for slow followers bring the check's cost within 15 ms, and which part of the wait is left?
2. Do nine nodes go up, back, up again and finalize at 20,000 a second, with no refusal and no pause over 0.5 s?
3. Do statements and 16,000 subscriptions keep up beside 20,000 a second? How quickly does an emptied node return?

## The second answer

Another set of machines, 1 ms apart, with the same state and commands, and eab73230. Each row is one run. No answer was wrong, and the lead did not move.

| `checkout` | 0.4.0: p50 / p99 | Its mean ms from sealed to shown | Checked: p50 / p99 | The same stage | Of that: sending, checking and voting, passing |
|---|---|---|---|---|---|
| 20,000 | 20 / 29 | 3.7 | 29 / 86 | 12.4 | 4.5, 3.3, 4.6 |
| 40,000 | 30 / 55 | 6.3 | 32 / 48 | 12.0 | 4.2, 3.2, 4.6 |
| 60,000 | 43 / 71 | 7.9 | 48 / 78 | 17.7 | 5.4, 5.7, 6.6 |
| 80,000 | 68,100 a second | 12.8 | 71,200 a second | 42.3 | 7.2, 9.7, 25.4 |

At 20,000 one machine was slow for a while: its own clients' p99 was 136, and three others' 41. At 80,000 the applier's one thread is nearly full, which shows as passing.

**The first answer had a flaw.** The generator chose its followers before the lead moved, so the leader served an eighth of the clients, in both builds. Those have no hints, and one follower checked them all, cold.
So the two answers differ by the machines, by that, and by [the changes](slowest-share.md), and they do not say how much each gave. The generator now follows the lead.

| At 20,000 a second | Result |
|---|---|
| `mix` through HAProxy: up, back, up and finalize, 36-41 s for each roll | None of 4.6 million refused or lost. The longest pause was 297 ms, the slowest payment 869 ms, and p99 343 |
| 2,000 pages of statements a second on one node, of 9 transfers on average | p50 / p99 26 / 43. Payments' p99 was 36 |
| 16,000 wallets' subscriptions on one node | 11,800 transfers a second, with p99 11 ms after their blocks. Payments' p99 was 59 |
| `export --follow` | It was within a second of the head after a minute |
| An emptied follower, with the default `copy_rate` | 10.3 GB came at 152 MB/s from one donor, and took 19 s to check. The load ended before the copy did |

While that node copied, most seconds' p99 was 30-100. **For four seconds it was 237 or more, and 1,241 payments were refused.** No node logged anything, and the cause is not known.

## The third question

The leader's rig says that a payment now costs it a quarter less, but it has no network. What do nine machines carry of `checkout`, `mix`, `pay` and `transfer`, against 0.4.0, and what binds?
What is the others' p99 now, with a follower starved, frozen or killed?

## The third answer

A third set, with 1c2d804b. [The manual](earlier-figures.md#rates) has the table. The lead moved in the new build's `checkout` run alone, so those two columns had different leaders.

- The new build carried 80,000 `checkout` a second, where 0.4.0 ended at 71,700. But its p99 was 26-49 ms higher at 20,000 to 60,000, where the second answer had -7 to 58.
- **Overload does not level off.** At 100,000 the leader's CPU for a payment went from 53 to 79 µs, and it carried 67,400. Its peak memory, 1,377 MiB, was just past the line at which the allocator turns eager. That is a guess at the cause, and was not tested.
- **`mix` is worse than in 0.4.0.** At 60,000 the wait from sealed to shown was 45 ms. Stand-ins were last for 48% of it, and 21% of checks had no hint's values. For `bulk`, costly calls were last for 77%.
- Sending a block to its last checker took 4 ms at 20,000 `checkout`, 11 at 80,000, and 14 at 120,000 `pay`.

On one quiet machine, in three alternate runs of 50888347 and 0.4.0, both levelled off at 26,000-30,000 `checkout` a second. The new build took 14% less CPU for that, so something besides CPU binds there. It was not found.

## The fourth question

The rigs have no network, and one machine cannot reach these rates. Where do the leader's and a follower's cores go at 80,000 and in overload, the kernel's and the tunnel's time included? Is the allocator the cause of the fall?

## The fourth answer

A fourth set, with 16e653a4. **These had AVX2 and no AVX-512, and other tenants stole up to 48% of a machine.** They carried only 36,000-50,000 `checkout` a second, so the allocator was not tested.

- The leader took 112-155 µs a payment: preparers 42-59 and sealers 22-27, against 22 and 8.5 on the third set. In a profile of its whole machine the lattice took 6%, signatures 7%, Keccak 6% and the tunnel 7%.
- Its executor went from 10 to 19 µs for each applied payment as refusals grew.
- The most robbed follower fell 10 s behind at 40,000 a second, and went on taking payments. 39,555 calls timed out.
- Passing was the longest wait, at 22-47 ms.

## The fifth question

Witnesses are most of the bytes that reach the leader, and only a real network prices them. Do sums twice as large, which halve them, raise the rate?
And what happens at rates that one machine cannot reach: one call in each request with five look-ups, at 40,000, and a storm of twenty at 20,000?
Do the changes since the third answer (a pass sent with the acknowledgement, short blocks, scouted lists, cheaper sums) mend `mix`, against 0.4.0 on the same machines?

## The fifth answer

A fifth set, with f1680e68 and the seven changes after it, in thin LTO. Other tenants stole 1-10% of each machine. Steps were 10-12 s, each run once. No answer was wrong.

| `checkout` | New: p50 / p99 | `witness_share = 0.5` | 0.4.0 |
|---|---|---|---|
| 20,000 | 94 / 200, under a robbed first leader | 31 / 67 | 28 / 64 |
| 40,000 | 51 / 257, as the lead moved | 37 / 57 | 45 / 115 |
| 60,000 | 61 / 111 | 61 / 141 | 57,300 a second |
| 80,000 | 76,100 a second | 61,800 a second | 47,800 a second |
| 100,000; 140,000 | 54,000; 57,200 | 57,300; 54,600 | 42,200; 46,000 |

- **Larger sums gained nothing that this run could show,** so the default stays. The runs had different leaders, which matters more.
- `mix` had p99 77 at 40,000 and 168 at 60,000, where the third answer had 176 and 313. At 80,000 all got receipts, where 64,100 had.
- **One or two slow followers ran 4-8 s behind and went on taking payments,** from 80,000 `checkout`, 80,000 `mix` and 120,000 `pay`. The other followers' p99 was 70-430. 358 calls timed out.
- Overload still did not level off: the leader went from 70 to 102 µs a payment.
- After the lead had moved, the leader served an eighth of the clients. Their checks have no hints, and were last for 60-85% of the wait.
- One load machine could not send the look-ups of either storm, so those runs say nothing about the nodes.

## The sixth question

One machine carries 25,000 a second in all, and has no room for ten minutes of history.

1. Can all nine nodes be replaced in turn at 20,000 a second, with an archive and without, within a p99 of 100 ms? Does the cluster pay again from the bucket alone?
2. Does the tenth minute of `mix` at 60,000 a second, with history going to an archive, look like the first?

That takes nine machines, a spare, one for the archive and one more for the load.

## The sixth answer

A sixth set, with the fifth's build. The state was 1 GB for the replacements, which went through HAProxy, and the archive was SeaweedFS.

- **All nine were replaced in 261 s and no history was lost:** each new node gave all 262 sampled receipts. But each removal refused payments for about 2 s, 22,889 of 6 million, since the node was not drained first. Receipted payments' p99 was 97.
- With every node erased, `restore` made a cluster from the bucket, at block 74,962 of about 79,000. It then took 20,000 a second. For its first seconds, old receipts got the error that the index is being made.
- **The long run failed.** Other tenants stole 44% of one follower. It fell 11,000 blocks behind and went on taking payments, and in the fifth minute the generators stopped sending. The likely cause is that they retire each wallet whose call times out.

Both faults were then fixed: a node is drained before it is removed, and one that is 2 s behind turns payments away.

## The seventh question

With those fixes and the release's build: the sixth question again, the table of rates against 0.4.0, the storms from three load machines, and the closing check with real power cuts.

## The seventh answer

A seventh set, with cf07feb1 and 0.4.0, both in fat LTO, and three machines for the load. The state was 10 GB, with `--holding mix,pay,bundles` and `--balanced`. Steps were 10-12 s, each run once. No answer was wrong.
The raw output was lost with the machine that held it, so these figures are from notes taken during the run. Cells are p50 / p99, or the receipts a second where some were refused.

| Offered | cf07feb1 | 0.4.0 |
|---|---|---|
| `checkout` 20,000; 40,000; 60,000 | 25 / 44; 36 / 75; 52 / 96 | 20 / 43; 29 / 64; 44 / 84 |
| 80,000; 100,000; 140,000 | 85 / 202; 81,100; 77,300 | 68,600; 67,300; 62,100 |
| `mix` 40,000; 60,000; 80,000 | 37 / 85; 53 / 233; 55,600 | 50 / 166; 44 / 106; 53,200 |
| `bulk`; `auction` at 40,000 | 48 / 121; 42 / 73 | 55 / 138; 52 / 100 |
| `bundles` 20,000; 35,000 | 41 / 184; 48 / 102 | 43 / 153; 50 / 192 |
| `pay` 120,000, just after `mix`'s overload; 160,000 | 89,100; 115,500 | 94,600; 95,200 |
| `transfer` 160,000; 200,000 | p99 147 with 0.4% refused; 51 / 91 | p99 145 with 0.9% refused; 149,700 |

- **Overload now levels off:** 140,000 offered got 95% of the best rate.
- At 80,000 the leader took 65 µs a payment: preparers 27, sealers 10.6, the executor 7.2, links 4.8 and the applier 3.7. 0.4.0's took 76, and its executor 12.1. A follower took 54-59.
- The mean payment took 26.2 ms at 20,000 and 53.9 at 60,000. Of those, the client had 3.8 and 7.3, the hint 4.5 and 5.9, preparing and executing 1.4 and 4.2, the open block and sealing 3.0 and 7.4, and replicating with the checks 10.3 and 22.6.
- Twenty look-ups a payment at 20,000: none refused and all answered. The four generators saw p99 67, 68, 122 and 544.
- One call a request with five look-ups: at 20,000, two generators saw p99 50 and 86, and two had 1-2% refused. 40,000 was carried at p99 1.5-2.2 s, with 0.2% refused.
- The leader's power cut at 60,000, on 1 GB with a 50 MB cache: 64% were refused. That run had no calm part to show that it carried 60,000 at all.
- `--connections 64` got 17,000-21,000 a second, but the generator was the limit.
- With deadlines on every payment the leader took 106.3, 107.3 and 107.7 µs, against 103.5, 106.6 and 109.7 without.
- `export --follow` read 388 blocks a second while the chain made 255.
- **Replacing all nine at 20,000 through HAProxy, on 1 GB, refused none.** With a bucket p50 / p99 was 35 / 100.9, and without 33 / 99.4. Each time the load ended before the ninth replacement.
  With the bucket the check of old receipts timed out. Without, seven nodes gave all 288, and the two newest said that their index was being made.
- A cluster restored from the bucket paid 20,000 a second again.
- The long run was started, and its output was lost.
- The recorder ran beside the benchmark through real power cuts: the leader with three others, and three times all nine, the last with two disks emptied. There were also a partition and a paused leader.
  It found no violation in 2,281,331 checks. The chain had 3.45 million transactions, at a median of 22,952 a second. `verify` agreed on two nodes, and `replay` was not run.

## The eighth question

On the final code, with what one machine cannot carry:

1. The tenth minute of `mix`, and all nine replacements under load, which the seventh run left open.
2. The table of rates against 0.4.0, and the leader's power cut after a calm part.
3. Two unseen workloads, 64 relayers at twice the best rate, and 30 million wallets.

That takes nine machines, two for the archive, of which one is the spare, and three for the load.

## The eighth answer

An eighth set, in fat LTO. The long run had f9224ac9; the replacements, rates and relayers dcfdccf3; and the rest f971db55. Each was run once. [The manual](../docs/performance.md) has the tables.
**Other tenants stole 1-25% of each machine,** and both versions ended at 60,000 `checkout` a second, where the seventh set gave 81,100 and 68,600.

- **The long run missed.** It had 31.2 million receipts.

  | Minute | 1 | 2 | 6 | 7 | 8 | 9 | 10 |
  |---|---|---|---|---|---|---|---|
  | Receipts a second | 59,600 | 45,900 | 53,200 | 49,100 | 46,900 | 43,100 | 42,900 |
  | The leader's µs a payment | 65 | 93 | 91 | 96 | 101 | 105 | 106 |

  Minutes 3 to 5 gave about 59,000, 50,000 and 56,000. The leader's disk reads stayed at 0.6 a payment, so witnesses held. Merges went from about 1 µs to 7, and the other main threads all grew by about 1.6 times.
  That suggests the host or the overload itself, and not one stage, but no run separates them. The leader lost about 12% of its machine, and handed over only once the load had ended.
  The archive had all 11 periods safe at the end, in 16 GB. Each node's free disk stayed at 9-12 GB from the third minute.
- Relayers, offered 40, 50, 60, 80, 120 and 160 thousand a second, got 33.3, 24.8, 37.1, 21.7, 41.9 and 47.4 thousand, in steps of 7 s.
- A replacement took 25-65 s, so the load of 300 s covered six. All nine under one load have run only on the sixth set.
- 30 million wallets, in 8.7 GB with a 350 MB cache, had p99 176 at 40,000 and 142 at 60,000. Offered 80,000 for two steps of 30 s, they gave 67,000, and then 61,000 while two nodes rewrote their oldest runs.
  1.5 million wallets, at `--size 4100MB` with 205 MB, gave 56,900 at best. So the smaller cache costs more than the wallets do: its leader made 1.5-2.4 reads a payment. Offered 100,000 it fell to 46,000, and 31,710 calls timed out in that run.
- [The unseen workloads](unseen-workloads-of-0.5.0.md) peaked at 1.18 or more and at 0.99 times 0.4.0's rate. Each version had another leader, which matters as much.
  On `vouchers` the new build's p99 was over 100 from 26,000 a second, and 0.4.0's from 62,000.
- [The closing check](closing-check-of-0.5.0.md#nine-machines-with-power-cuts) has the power cuts. The leader's cut after a calm part at 60,000, `flood` and `bank` were not run, for lack of time.

## The ninth question

Four misses have no known cause, and one machine cannot carry their loads. With the eighth answer's code, and profiles of whole machines:

1. Why does the leader's CPU for `mix` at 60,000 grow from 65 to 106 µs within minutes?
2. Are the nodes or the generators the limit with one call a request and five look-ups, and in the storm?
3. What does the leader's power cut refuse, after a calm part?
4. Which moments of a replacement make payments slow?

That takes nine machines, and four for the load, of which one is also the spare.

## The ninth answer

A ninth set, with f971db55 on 4 GB. **Other tenants stole 2-60% of each machine,** so it gave causes and no rates, and was given back after ten minutes. The fourth question was not run, and the third had no calm part again.

- **The allocator's eager mode is a cause of the growth.** In overload the leader took 136,000 page faults and 20,000 TLB interrupts a second, against 45,000 and 6,000 at the start of `mix` at 60,000. Sealers and links faulted most.
- The executor's thread binds `mix`: it ran for 81% of the time, and waited for a core for 17%.
- The leader's preparers, sealers and links waited for a core 1.4 to 2.6 times as long as they ran, while 15% of its machine was idle.
- **Look-ups decoded whole blocks** for receipts that were seconds old. They took 21% of a follower's machine, where the API took 8% and the tunnel 7%. One of the four generators was also a second late.
- In overload the rate fell, from 53,000 to 42,000 for `mix`. Two or three followers failed `/health` in every step, and up to 38% of checks had no hints.

## The tenth question

With those causes removed, and at rates that one machine cannot carry:

1. The table of rates against 0.4.0, the two rows with look-ups, statements, relayers, the leader's loss and the tenth minute of `mix`. That takes nine machines, four for the load and one for the archive.
2. All nine replacements under one load, with an archive and without, and then power cuts under the recorder. That takes ten and one for the load, beside the first group.

## The tenth answer

A tenth set, with 507bbe02 in fat LTO. [The manual](../docs/performance.md) has the tables. One follower lost 27-48% of its machine throughout.
`checkout` ran in turn with the ninth answer's code. Cells are p50 / p99, or the receipts a second.

| Build | The leader's loss to other tenants | 40,000 | 60,000 | 80,000 | 100,000 or 120,000 | µs of the leader; a follower, at 60,000 |
|---|---|---|---|---|---|---|
| New | 11% | 64 / 122 | 56,800 | 62,800 | 61,300 | 72; 57 |
| Before | None | 34 / 58 | 49 / 95 | 76 / 976 | 78,500 | 64; 60 |
| New | 13% | 55 / 102 | 67 / 159 | 149 / 280 | 80,300 | 61; 55 |
| Before | None | 31 / 46 | 42 / 67 | 63 / 150 | 71,600 | 50; 59 |
| New | None | 41 / 68 | 50 / 80 | 89 / 721 | 78,200 | 46; 54 |

- **No gain in the best rate is shown, and the new build is slower below it.** In the last pair, which alone compares, p50 is 8-10 ms higher, CPU 8% lower, and the rate in overload 9% higher.
- Hints took 9 ms against 5 in every run, probably for [their larger batches](larger-batches.md). These followers had CPU to spare, so smaller batches should be tried there next.
- All nine were replaced under load in under four minutes with an archive. Without one, the last replacement took five minutes, since it copies all history.
- The recorder ran through two real power cuts of all nine, beside 20,000 a second. It found no violation in 1,352,263 checks.
- **The ten minutes of `mix`, the relayers and 10,000 pages did not run.** Their generators were given a start time that had passed before they were ready. The first was noticed only after ten idle minutes.
- A second try of the ten minutes ran. The leader stayed at 68-78 µs a payment for nine, where it had grown to 106. The tenth refused 315,350, and 30 calls timed out. In its 32nd second the leader handed over to a machine 1.5 times as fast. Which came first is not known.
