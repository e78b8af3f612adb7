# P18: with no usable hints, a saturated leader is slower than with `self` warming
Status: `hint-faults`' limit is met in the cases below. `eviction` is open.

**Found by** the review of known issues: the scenarios had last run on a busy machine.
Figures are from one machine of 32 cores that ran nothing else, with thin LTO. The load is `checkout` at 23,000 a second on `gp3`, unless a section says otherwise. No check found a wrong result.

## How it showed

165505b9 and cf702dd6 ran `bench --scenario hint-faults` alternately. Eight of the 18 runs with faults missed 90% of `self`.

| Receipts a second | 165505b9 | cf702dd6 |
|---|---|---|
| `self` | 12,701; 10,958; 11,116 | 11,529; 11,230; 12,871 |
| Missing | 10,004; 11,631; 11,652 | 10,280; 10,079; 11,827 |
| Late | 11,108; 12,641; 11,005 | 12,980; 12,075; 10,058 |
| Forged | 10,245; 10,223; 10,190 | 10,230; 10,205; 10,160 |

An earlier series had too short a limit of time, so four of its six runs gave nothing. In two of 165505b9, `self` gave 11,620 and 12,190, flooding hints 19,975 and 22,456, lagging ones 19,642 and 18,257, and forged ones 10,373 and 10,044.

## Two causes

Three runs of each case, on caaea167, in payments a second:

| | Seconds 8-18: receipts | Applied | 18-28: receipts | Applied | 28-38: receipts |
|---|---|---|---|---|---|
| `self` | 10,959; 13,267; 11,365 | 9,567; 10,106; 9,541 | 10,033; 10,042; 10,027 | 10,027; 10,036; 10,018 | 10,278-10,316 |
| Missing, with `--witness-share 0` | 13,042; 11,156; 12,778 | 10,119; 9,985; 10,080 | 10,036; 10,040; 10,034 | 10,042; 10,043; 10,042 | 10,307-10,326 |
| Missing | 10,243; 11,808; 12,628 | 9,132; 9,021; 9,268 | 9,165; 9,154; 9,133 | 9,160; 9,143; 9,151 | 9,294-9,331 |
| Late | 12,245; 12,238; 9,977 | 9,115; 9,168; 9,107 | 9,152; 9,146; 9,150 | 9,147; 9,156; 9,148 | 9,311-9,343 |
| Forged | 10,256; 10,217; 10,222 | 9,160; 9,138; 9,127 | 9,151; 9,181; 9,154 | 9,154; 9,144; 9,155 | 9,310-9,332 |

**The loss is the memory of the sums and prints.** Without them, missing hints equal `self`. With them the entries have two fifths of the room, and the leader carries 9-10% less, whatever the fault.

**The scatter was the scenario's.** It measured seconds 8-18. As the overload begins, the leader applies twice as many payments as clients get receipts for, presumably since a batch is answered whole and its last call may wait 8 s.
Those receipts came until second 13, and added 10-36% to a run in every mode. The warm-up is now 18 s, after which receipts match what is applied within 0.5%. A second model checked that change. The limits are the same.

Two of these 15 runs left calls unanswered: 56 with forged hints, and one under `self`. Why was not looked into.

## The fix

The old code passes the new window too, at 91%, so a pass there is no evidence for a fix. Later it sits on the limit, and once under it.
Prints now get a fifth of the room that they share with the entries, where they had three tenths. Old and new ran alternately with missing hints, three times each, and `self` once:

| Receipts a second, in seconds | 18-33 | 33-48 | 48-63 | 63-78 | 78-93 |
|---|---|---|---|---|---|
| `self` | 10,071 | 10,413 | 10,444 | 10,164 | 10,102 |
| Old | 9,197-9,204 | 9,391-9,418 | **9,375-9,388** | 9,165-9,215 | **9,040**-9,181 |
| New | 9,455-9,463 | 9,711-9,717 | 9,708-9,724 | 9,425-9,441 | 9,454-9,562 |

That is 93-95% of `self`, from 89-91%. It has no test but the scenario, since it is a rate.

**What it cost.** A follower at a peak reads a little more, and withholds witnesses sooner. This is the example `follower` with `seconds=30`, at 120,000 payments a second, which fills its disk in both builds. Nine machines were not run.

| For each hint | Old | New |
|---|---|---|
| Reads, in the first 10 s | 12.11; 12.10; 12.03 | 12.53; 12.50; 12.48 |
| Witnesses withheld, in the first 10 s | 0.16; 0.14; 0.14 | 0.27; 0.27; 0.27 |
| And in the last 10 s | 5.4; 4.8; 5.4 | 6.3; 5.9; 6.9 |

## The scenarios, with the fix

Each case ran once.

**`hint-faults`**, steady and from all followers: missing 9,415, late 9,427, forged 9,423, flood 17,809, honest 18,814. The host withheld CPU during this series, and `self` gave only 7,944, so compare with the 10,030 above.
`off` collapsed to 26 a second, with its disk idle. That was not looked into. The series' limit of time ended it during the last check of `forged`, before its verdict.

**`lagging`**, with all eight followers 1,000 blocks back, held every condition. At most 0.9% of reads were wasted, in `pay`, `hot` and `checkout`, with programs and without. Trust was back within a second.
`checkout`'s p99 rose from 38 to 65 ms, and without programs from 43 to 115.

**`eviction` missed 15 conditions.** No mode carries 60,000 a second here: nine nodes and the generator keep 24-27 cores busy. An overload also [changes the traffic](../eviction.md#on-a-live-cluster), so the hit rates are rough.

| Receipts a second; the hot set's hit rate | `self` | Missing | Flood |
|---|---|---|---|
| `pay` | 35,379; 97.1 | 40,211; 90.6 | 37,494; 87.6 |
| `checkout` | 20,984; 102.5 | 20,404; 99.5 | 16,065; 98.1 |
| `pay`, without programs | 36,459; 99.2 | 33,964; 95.9 | 35,259; 93.8 |

So a flood cost 1.4 to 3.0 points against missing hints, and a fifth of `checkout`'s rate. The followers make the flood on the leader's cores, which may explain the rate. Neither was isolated.

**Not run:** `hint-faults` with `heavy`, toggled faults or one follower; the smaller lags; `eviction`'s honest hints. The state tests' false alarms [were reproduced](T-state-tests-outrun-the-disk.md#reproduced).
