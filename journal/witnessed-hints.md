# Witnessed hints

**Problem.** Prefetching hides latency but adds no IOPS. At seven cold reads a payment, the leader's `gp3` disk stops at
11,000 payments a second, although a follower has just read the same values. The leader should use those values without
trusting them.

## Why it is sound

This is the argument up to 0.4.0. [Prints](one-read-witnesses.md) came later.

**Construction.** An account or slot with a value is an *entry*: the byte string `key ‖ value`, in the encodings that
the state commitment uses. Absent keys and code have none. A key's *family* is the keys that share its place in the store: the slots that differ only in
their low five bits, and with the first 32 their account. Its *bucket* is the top bits of that place. An entry's *token* is 25 bytes, the same on every node:

    token(e) = mark(e's family) ‖ the first 192 bits of Keccak-256(salt ‖ e)

The mark is one byte of a weak public hash. Each node draws a 128-bit secret, and keeps for each bucket

    sum[b] = Σ SipHash-2-4(secret, token(e))  mod 2^64,   over the entries e of committed state in bucket b.

A *witness* has *opened* pairs of a member's number and a value's bytes, and *closed* tokens. To get key `k`, the leader (`crates/state/src/witnesses/check.rs`):

1. works out `k`'s family, mark and bucket itself;
2. makes each opened pair into an entry, with the key of that member of `k`'s family, and computes its token;
3. refuses unless members strictly ascend, closed tokens strictly ascend, and no opened token is also closed;
4. sums all the tokens, and compares;
5. if they are equal, takes `k`'s opened value. If `k` is not opened, it is absent, provided that no closed token has `k`'s mark. In any other case it reads its disk.

**Claim 1: tokens that are not exactly the bucket's pass with probability 2^-64.** Treat SipHash as a random
function. Let `T` be the set of tokens in the sum, and `W` the witness's. Step 3 makes `W` a set too, short of a collision. If `W ≠ T`,
some token is in exactly one of them, so the difference of the sums has its hash with coefficient ±1, and is
uniform whatever the other terms are. The sender sees nothing of the secret but which witnesses pass, and until a
forgery has passed, it can predict that from the state alone. So `q` tries succeed with probability at most `q · 2^-64`,
plus SipHash's distance from a random function. Clients who choose the state gain nothing, for the same reason. Step 3 matters because 2^j copies of a token
would give it an even coefficient, and cost j bits.

**Claim 1a: if `W = T`, the answer is right, unless someone has found a collision in the 192 bits.**

- *A value.* The token of `k ‖ v` is in `T`, so some true entry has the same digest, and so is the same string. The leader built the key's part, and keys are
  prefix-free, so the true entry is `k`'s, and `v` is its value's own encoding. Nothing of `v` is parsed before that.
- *Absence.* If `k` had an entry, its token would be in `W`, with `k`'s mark. No closed token has that mark, so it would be an opened one, of another member.
  Those are different strings with one digest. Nothing is asked of the mark but that it is a function of the family.

**This is one assumption more than 0.1.0 made,** whose witnesses held every entry in full. A follower knows the salt, and may be a client too, so it can search offline for two values
of its own key with one digest, write the first and claim the second. `h` hashes find that with probability about `h² · 2^-193`, which stays under 2^-64 up to `h` = 2^64, and is
certain only at 2^96. The whole bound is `q · 2^-64 + h² · 2^-193`.

**Claim 2: `T` is committed state, current enough.** `apply` handles a committed block in three steps: (1) the store;
(2) the sums, with one atomic addition of `hash(new) - hash(old)` for each write; (3) the cache, where it counts each write in its key's set.
So at any instant each key is in its sum with its value from before or from after the block being
applied, and the one load of the sum sees such an instant, after the reader was called. That is the reader's contract. The value enters the cache under the
[lease](coherence.md) that the miss took *before* the sum was loaded. For a block that writes `k`:

- If the sum has the old value, step 2 had not reached `k`, so step 3 comes after the lease, and either voids it or overwrites the fill.
- If it has the new value, step 1 is done, so a disk read would have returned the same.

Writes to the bucket's other keys can only make a witness fail.

**Uncommitted state.** Only committed blocks reach `apply`. A discarded block never touched a sum, and the executor reads
its own uncommitted writes from its overlay before it looks at the cache. A new leader has its own secret and sums, kept
up while it followed. A witness made for the old one is true or false on its own merits.

**Claim 3: sums are used only when complete.** At start-up the store is at some block `P`. From then on `apply` adds
every change, and a background thread adds the sums at `P`. Addition commutes, so they need no lock between them. Until
that thread has finished, every witness is ignored: an unbuilt sum is zero, and would prove any key absent. The sums at `P` come from
a scan of a snapshot at `P`, or from the saved table. That is saved a chunk at a time, between blocks, each chunk with its
block number, and the log's write sets move each chunk forwards or backwards to `P`. The file is refused unless its
checksum, the store's salt and the hash of its newest block all match.

**Tries.** Each follower has 64 tries. A witness that fails takes one, four that pass give one back, and time gives back
eight a second. With none left, its witnesses are not looked at. A pure forger thus gets eight tries a second. One that
hides among 400,000 true witnesses a second gets 100,000, and needs about six million years. Honest witnesses fail too,
when their bucket is written on the way, so a failure is no accusation.

**Assumptions.**

- The secret and the sums stay on the node, and on the operator's machine if `init` made them, like the node's key. They are in one file, readable by its owner only, that no checkpoint or
  rejoin copies. Whoever copies a data folder by hand must leave that file out.
- A write's old value is right, as the state root also assumes. A wrong one leaves the true old entry in the sum, and a
  stale witness could then pass. The audit and `verify` exist to catch that.
- The leader's memory is not corrupted, as for the cache itself.

## Independent review

A model that wrote none of this read the argument against the code at `cadb2a1`. It ran nothing for this part. That was before tokens, when a witness held every entry and
the lease was a shard's lock. [review](review.md) has a later one, of tokens and the new lease. It found that my first tokens, of 160 bits, passed 2^-64 from 2^48.5 hashes on, and they were widened.

**Verdict: sound.** A forgery passes with probability at most 2^-64 a try if SipHash is a PRF, and no path was found by
which a stale or uncommitted value gets in.

| Checked | Found |
|---|---|
| A witness is a set | `Witness::visit` rejects equal and descending strings, whatever shared length is claimed |
| The sender picks neither bucket nor sum | `fill_from` derives the bucket from the key. The witness's label only selects it |
| Absence | A write is one addition, so no sum ever lacks a key that has a value before and after |
| The lease | The sum is loaded under the shard's lock, and `apply` takes that lock after its addition, so relaxed order is enough |
| Values packed for the executor | They are read from the cache after the pack's block, so they keep the cache's contract |
| Unbuilt and saved sums | Both users test `is_complete`. The snapshot precedes the first `apply`, and a chunk is copied between blocks |
| The secret | It comes from `rand`'s CSPRNG. No message, metric, checkpoint or backup carries it or a sum |

**One error, corrected above.** The text said that a wrong old value costs only speed. But if a write of `w` over `v`
claimed that the key was absent, the sum would hold both entries, and after a later delete it would prove `v`.

**The allowance of tries is loose,** harmlessly. Each new term grants 64 afresh, and warmers can overdraw it side by side.
The bound that matters is `q · 2^-64`, which needs no allowance: a million tries a second would take 580,000 years.

## Results

**It wins, and is the default.** All runs are `forewarn bench --workload heavy --sweep ...` with every node and the load
on one 32-core VM, single runs of 5 s a step, and no wrong answer in any. Other work took 5-20 of the cores unless a row says
otherwise, which hurts most where CPU is the limit. The ceiling is the disk's IOPS over the run's own cold reads, about 8 a payment.

| State, cache | Disk | Followers | Hints | Best step within 100 ms | p99 | Of the ceiling | The next step |
|---|---|---|---|---|---|---|---|
| 23.6 GB, 1 GiB | `gp3` | 8 | Witnessed | **26,067/s** | 53 ms | **2.60** | 32,045/s at 144 ms: 3.10 |
| | `gp3` | 8 | Keys (cache a fifth full: 9.4 reads) | 7,983/s | 42 ms | 0.93 | Refuses at 8,771/s |
| 2.4 GB, 102 MiB | `gp3` | 8 | Keys | 9,910/s | 45 ms | 0.96 | Refuses at 10,316/s |
| | `gp3` | 4 (quiet machine) | Witnessed | 19,979/s | 55 ms | 2.00 | Refuses at 24,727/s: 2.43 |
| | `gp3` | 8 | Witnessed | 25,964/s | 79 ms | 2.54 | Refuses at 28,953/s: 2.77 |
| | `gp3` | 8 (a slower, quiet machine) | Witnessed | 19,884/s | 66 ms | 2.02 | Refuses at 24,939/s: 2.50 |
| | `gp3` | 14 | Witnessed | 13,986/s | 76 ms | 1.44 | 20,019/s at 126 ms: 2.02 |

The 23.6 GB witnessed steps each followed 25 s at the same rate, so they span flushes. The 2.4 GB runs set `witness_share` to 0.16.

- **Twice the ceiling is met. Four times is not.** Fourteen followers did worse than eight, with 30 cores busy, so growth
  with the number of followers is shown only from four to eight.
- **`io2` shows no gain.** Its ceiling is 31,000 a second, and the busy machine gave out first: the witnessed run was
  refusing at 24,000 with the disk at 75%, before witnesses were asked for, while a key-hint run with less competition reached the
  ceiling at a p99 of 148 ms. The 60,000 burst was not reached.
- **The next limit looks like the follower's 30 ms budget for speculation.** `heavy` reads in one long chain, and a bucket
  waits for the slowest of its runs. With four followers on a quiet machine, 22% of hints were cut short at 20,000 a
  second and 79% at 26,000, and the leader had to finish those from its own disk. A longer budget [came later](#from-26-times-the-ceiling-towards-4).
- **Forgers cost little.** With `forged` on all eight followers and 19,000 a second offered, the leader receipted 9,624 a
  second against 9,755 for `self`, and looked at about 50 witnesses a second from each.
- One honest witness in 10,000 or fewer failed at 23.6 GB, and about one in 1,000 at 2.4 GB, below saturation.

## What it costs

At 26,000 a second, a payment brought 9.4 KB of witnesses (245 MB a second into the leader), which saved 5.7 of its 8
reads. A follower made about 1.3 reads a fill early in a run; that grows as the store gains runs. Blocks do not change.
The sums took 128 MiB of 1 GiB, and the leader's scan of 23.6 GB took 33 s under load.

Where no witness is needed (`pay` on `io2`, 2.4 GB, 25,000 a second, three alternating runs on a quiet machine), the
nine nodes used 581-603 µs of CPU a payment, against 577-607 without sums. The smaller cache raised cold reads from 3.17 to 3.27.

`experiments/witness-encodings` (at eb74cb0), on `heavy`'s 2.4 GB, one thread:

| Entries a bucket | Sums | Plain | Front-coded (kept) | Digests of the other entries | Check | On a cluster at 20,000/s: bytes, cold reads a payment |
|---|---|---|---|---|---|---|
| 35 | 8 MiB | 2,876 B | 2,193 B, 2.5 µs | 836 B, 8.3 µs | 1.8 µs | 13,174, 7.89 |
| 18 | 16 MiB | 1,479 B | 1,139 B, 2.3 µs | 459 B, 4.6 µs | 1.2 µs | 6,813, 7.99 |
| 9 | 32 MiB | 785 B | 615 B, 1.2 µs | 271 B, 2.6 µs | 0.8 µs | 3,831, 8.22 |
| 5 | 64 MiB | 431 B | 347 B, 0.4 µs | 175 B, 1.2 µs | 0.3 µs | |

A write costs every node 140-190 ns. Halving the bucket halves the bytes and doubles the cache given up, and the cluster's
latencies were too noisy to rank the sizes, so the default simply allows about 20 entries at 20 GB and 1 GB. Digests would cut the
bytes by 60%, for two to three times the follower's time and a collision-resistant hash in every write. On one machine CPU
is scarcer than bytes. Over a real network of 2 Gbit/s or less they would be the better choice.

## What failed

- **Scanning at the scheduler's idle priority.** On a saturated machine the leader's sums never became ready. Now a node
  that leads scans at full speed, and the others pause between strides.
- **Followers scanning on a tenth of a core each** added 5% to `pay`'s CPU (529-547 µs against 510-516, and one noisy run
  of 596). They now go four times slower.
- **Asking for all witnesses whenever the disk touched 95%** had a leader at 79% of its ceiling taking one to two a
  payment. The next rule cut the leader's part to a quarter at a time, and aimed at 85%. It too [was replaced](#steering).
- **Charging witnesses to the pipeline's bytes** would have let one follower get the others' transactions refused. Found
  by reading, not by a run. Each follower now has room of its own.
- **Scanning in the store's own chunks**, which are 16 KiB with a small cache. On a saturated `gp3` a leader had no sums after 14 s, for
  0.8 GB of state, so eight `hint-faults` runs passed without one witness. A scan now reads 256 KiB at a time.

## Steering

The first rule quartered the unwitnessed share whenever the disk was saturated. That suits `heavy` on `gp3`, which needs three
times its disk. `pay` at 80,000 a second needs 1.0 times, and there the rule swung between 19,000 and 148,000 witnesses a
second. The disk stood half idle while the processors ran out.

| Rule, `pay` on 5 GB, 80,000 a second offered | Witnesses a second | Result |
|---|---|---|
| Quarter on saturation; a witnessed hint reads everything (84c8ac3) | 19,000-148,000 | 2.7% refused |
| Cut by what admission shows to be missing; witness the reads that [stand-ins](stand-ins.md) leave first | 9,000-11,000 | p99 50 ms |

One run each, and the cache's hit rate also rose by two points between them. A second fault showed in the same traces: while a
leader's sums were incomplete its demand still wound up, so every hint came witnessed for the first seconds after.

Once followers were cheaper, 100,000 a second showed a third. A cold start drove the demand to 0.98, and making that many witnesses used up the
processors. So the queue stood, and a standing queue let the demand fall only 1% a period. Fifteen seconds later it was still 0.93, with the
leader's disk 7-20% busy and each follower at 28 µs a payment instead of 21. Now a disk that could serve all that is offered at under 70%, three
periods running, unwinds it quickly (adc5ea9): 0.98 to 0.5 in three seconds, after one overshoot. The rate carried hardly changed, 90,800 against
88,100 in one run each, because the leader was the next limit.

## From 2.6 times the ceiling towards 4

`heavy` on `gp3`, 2.4 GB, eight followers, single steps of 3 s. The first two rows had six cores busy with other work, and the others a newer store.

| Design | Best step within 100 ms | Of the ceiling | Overloaded: offered, carried | Hints unfinished there |
|---|---|---|---|---|
| 30 ms to speculate (fd6dd3f) | 22,060 | 2.15 | 30,000: 26,638 | 84% |
| 60 ms while witnesses are wanted | 31,995 | 3.06 | 38,000: 25,898 | 5% |
| The same (4c01413) | 35,871 | 3.44 | 41,000: 33,228 | 14% |
| **And the dearest buckets are left to the leader** (864fb46) | 35,943 | 3.45 | 41,000: 39,087 | 11% |

A hint that is cut short sends the rest of its chain to the leader's full disk, so waiting longer for it is quicker.

The next limit was the followers' own disks: 95% busy, at about 15 reads a payment for its 8 cold keys. A bucket takes a read from each run that has
some of it, where the leader pays one read for any key. A follower used to drop all of a transaction's witnesses once its disk had a queue,
even those that cost no extra read. Now, from 70% load, it counts a bucket's reads in the filters first, and skips the dear ones.

With stand-ins and the gentler demand as well (5a5da06), the best step was 39,052 at p99 74 ms, or 3.65 times. The step to 42,000 carried only
31,556, with no hint unfinished, and was not investigated.

**Sums are not free where no witness is needed.** Saturated, with a 41 MB cache, `hot` was 19, 4, 6 and 8% slower than with
`--witness-share 0`, and `transfer` 10 and 15%. With 1 GiB, `transfer` carried 190,000 a second either way, for 4% more of the leader's CPU and a
worse tail. So most of `transfer`'s loss is the cache given up (0.30 cold reads against 0.25). `hot`'s was not explained; runs of one setting
differ by up to 17%. The earlier comparison, at 25,000 a second, was too far from saturation to show this.

Under overload with a small cache, the leader's counters mislead. `heavy` at 46,000 a second showed 52% of reads wasted and only 18 of its 22
uses a payment. Probably staging drops a key after the executor has taken it from the pack, and before the sealer notes the use.

A real disk then showed what the model had hidden. Its load is its share of the reads in flight, and stayed near 0.92 however much
waited, so the leader never took it for saturated: it served 16,700 of 20,000 a second with a cold cache, asking for witnesses a
few percent more each second. A standing queue now counts too (cd3e11f). The same machines then carried 29,200 of 30,000, but the
share still swings, and p99 was about 120 ms.

## A real disk's load

On other nine machines the disks gave about 100,000 reads a second, and a leader refused payments at 30,000 a second with its demand
at zero. Its queue stood at 100 ms, and its load at 0.81-0.88. That was the share of 128 places in flight, which leaves out the time
that the disk's thread spends on results, and is far from linear: 0.27 at 64,000 reads, and anything from 0.4 to 0.85 at 95,000.
The log's fsync was not the cause. Beside 128 reads in flight its p99 was 3-4 ms.

Load is now the reads made, over the rate seen while reads waited for a place (868ef9a). `Demand`'s rule did not change.

| `pay`, 11 GB, p99 in ms, one run each | 20,000 | 30,000 | 35,000 | 40,000 |
|---|---|---|---|---|
| Places in flight (724a1e8), two leaders | 27, 34 | 136 with 0.3% refused, 85 | 4% refused | |
| The learnt rate, in two builds | 31 | 42, 45 | 60, 77 | 119, 3% refused |
| With other savings of CPU, and the release build (8edf1c4) | 41 | 50 | 47 | 67 |

The next limit is the leader's CPU. The estimate is pessimistic: it learns most in bad moments, and a disk thread that waits for a
core looks like a slow device, so a saturated leader asked for 98% while it read only 13,000 a second. Forgetting three times as
fast gave no better p99. By the threads' times, a witness costs these leaders about as much CPU as a direct read.

## Sums from the start

A new cluster's leader needs witnesses most while its cache is empty, which was when it had no sums. Its scan also took 900 MB/s of
the disk that it was meant to relieve. On real disks it refused 60,320 payments in its first 8 s at 20,000 a second.

| Option | Result |
|---|---|
| Scan more gently | Only lengthens the time without witnesses (reasoned) |
| Serve nothing until the scan ends | An outage for clusters that never need a witness, and the heir would still lack sums (reasoned) |
| **`init` makes every node's sums in one pass** (ab10bbf) | Set-up takes 16 s more for 11 GB on eight cores. From an empty cache at 30,000 and 35,000 a second, no refusal in five runs; p99 was 270-350 ms in the first second |

Followers that lacked sums had scanned at four minutes a gigabyte, to spare nine nodes on one machine. With `init` that reason was gone, and
the cost showed on a replaced machine: the scan's snapshot kept 76 merged-away files, and its disk reached 97%. For 400 GB it would have kept them
for a day. A follower now scans on its spare cores (dc5fb40): 13 s for 20.8 GB, with no second's p99 over 23 ms.

A step in load still finds the demand at zero, and 250 ms of hints without witnesses refused 6,433 payments. So admission now
bears a longer queue for 2 s after a full disk asks for them. The price is paid in a step that witnesses cannot carry: one to 60,000 a second had
waits of 1.1 s for those seconds.

## Tokens

On separate machines a witness cost the leader as much as a read, because each kilobyte costs it about 5 µs in TLS and the network. So the earlier choice, of CPU over bytes, was
reversed. `crates/state/examples/reads.rs`, three alternating runs on a busy machine, for a payment with 6.4 cold keys in 5.4 families:

| Witness | Entries a bucket | Bytes each | Bytes a payment | The leader's µs, without the network | The follower's µs | Fail after 20,000 writes |
|---|---|---|---|---|---|---|
| Every entry, front-coded (5ddaac8) | 20 | 909 | 4,950 | 23-25 | 134-214 | 3.1% |
| | 10 | 511 | 2,810 | 17-20 | 95-190 | 1.7% |
| Tokens of 21 bytes (130ea14) | 20 | 459 | 2,460 | 5.7-7.4 | 80-94 | 3.1% |
| The same, with `witness_share` 0.28 | 10 | 244 | 1,330 | 5.7-6.7 | 60-73 | 1.7% |
| **Tokens of 25 bytes**, in three later runs | 10 | 285 | 1,550 | 4.0-6.1 | 55-68 | 1.7% |

The times also include the new [readers](readers.md). On four nodes running `checkout` with a cache of a twentieth, a witness of 21-byte tokens averaged 254 bytes. At 5 µs a kilobyte a witnessed key costs the leader about
2 µs in all, against 4 for a modelled read and 7 for a real one. The larger sums cost 0.2 cold reads a payment ([eviction](eviction.md#sets-of-sixteen)), and tokens cost every node about 100 ns a write.

**A backlog** fails the witnesses whose buckets are written meanwhile. The last column is the ratio of 320,000 writes to 2^24 buckets, which is most of a second of a burst. The leader's disk has room for that, so nothing
is done about it. A witness that fails for a key which the write buffer has costs no read, and is not held against its sender.

| Other options (reasoned) | Why not |
|---|---|
| One hash for all the other entries, or a tree in each bucket | A node could not update it from a write set, without reading the bucket. An additive hash can be updated, but a forger subtracts to get the "rest" |
| 16-byte digests | A collision takes 2^64 hashes |
| Two-byte marks | A byte more for every entry, to spare the leader 4% of its absent keys |
| Mending a stale witness from a table of recent writes | One more miss of the processor's cache for every write on every node, to spare 2% of the reads |
| Sums that split as the state grows | Splitting needs a scan, and memory that the cache has by then. Buckets may now grow 12 to 24 times before a restart is due, where it was 3 to 6 |

## A key in the follower's cache

The leader's own reads rose as a chain aged. A follower made no witness for a key that it had cached, but its cache sees other transactions than the leader's, and so fills with other keys.
It now reads and witnesses a cached key until it has used it three times. Unwitnessed reads for each `checkout`, in four steps of 15 s on five nodes with 64 MiB of cache, were
0.08, 0.26, 0.38 and 0.44 before, and 0.04 in every step after. The price is that followers go on reading about as much as on a new chain.

A hint that moved up a tier also lost the witnesses that it had made, since those keys were cached by then. It now keeps them.
