# Rejoin and repair

A node must come back by itself from an empty folder, a torn write or a flipped bit, while the
cluster serves 20,000 payments a second within 100 ms. The log is never purged, so Raft's own
snapshot path would never fire: the leader would send the whole history, and the node would apply
all of it.

## Copy first, then start consensus

| Option | Verdict |
|---|---|
| Let the leader send the log, and apply it from the genesis | It works, and `crates/replication` tests it. But applying is only about thirteen times faster than the log grows (below), so a year's chain takes a month, all read from the leader |
| A snapshot message inside consensus | Puts hours of transfer into the state machine that we model-check, and on the leader. Reasoned |
| **Copy a follower's files, then start as an old disk** | Consensus learns nothing new, since it distrusts every start. Built |

That last claim was nearly wrong. A muster refuses to go on when a majority of disks are empty,
because they may have been a commit's only holders. Five emptied nodes that first copy a stale
survivor no longer look empty, and would have passed. So a copied log leaves a mark,
`data/copied`, and counts as empty until its node has caught up. Found by reading the muster's rule;
a process test now empties three of five.

The opposite rule, "copy only from a node that has caught up", would deadlock: after a power cut
with four disks lost, the muster waits for the empty nodes, and they wait for a donor. So a
recovering node is a donor of last resort. What it has applied is committed, however old.

## One mechanism for every fault

I first planned a marker file for damage, and a separate repair path. Simpler: unlink the damaged
file, and let opening fetch whatever is missing. The store's parts never change and have random
names, so one name is one file on every node. That alone gives the rest:

- A part in both the genesis and the store is fetched once, and linked twice.
- A damaged genesis part costs one file and no scan.
- A copy resumes with any donor, and the donor keeps no session: each call gets a fresh checkpoint,
  whose large parts are the same ones.

Unlinking at once was too bold. A bug that made every node reject one page would have deleted all
nine copies. The file now stays in `data/damaged/` until its replacement is in.

A damaged store restarts the process rather than swapping the store under a live cache, executor and
gateway. The log is mended in place, while serving: an entry with the same term and index is the
same bytes, so sound records never move.

## At full size

`forewarn bench --quillmark --fill-cache 0 --seconds 190 --rejoin-at 10 --series` (195 s in the
first run): nine nodes, 20.8 GB, 372 million entries, 20,000 payments a second offered. All three
runs shared one device and 32 cores with heavy builds and other benchmarks.

| Run | Other work | Copy | Scan | Serving after | Refused | Wrong |
|---|---|---|---|---|---|---|
| One chunk at a time, each synced | 16 cores | 201 s | 32 s | 252 s | 18% | 0 |
| Four reads ahead, a sync each 4 MB | 26 cores | 217 s | 77 s | 306 s | 64%, from before the rejoin began | 0 |
| The same, at a higher priority | 20 cores | 141 s | 77 s | 251 s | 2.8% | 0 |

**So the target, p99 within 100 ms throughout, has not been shown.** In each run the load ended
before the node served, and the cluster was missing 100 ms in some seconds before the node was even
emptied. What the runs do show is p99 following the other work. Seconds after the emptying, by
the cores that others used:

| Other work | First run: seconds within 100 ms, median p99 | Third run |
|---|---|---|
| Under 8 cores | 37 of 38, 28 ms | 2 of 2, 43 ms |
| 8 to 16 | 35 of 42, about 55 ms | 23 of 23, 33 ms |
| Over 16 | 21 of 102 | 74 of 155 |

The copy never reached its 200 MiB a second; the best stretches were 165. The runs cannot say how
much reading ahead (commit 73ad93f; its parent copies one chunk at a time) gained. No other rate was tried.

In the first run the node applied 32,000 blocks, 3 million payments, in 12 s: about thirteen times
the rate at which they are made, and at most 130 MB of log a second. The scan did 11.5 million
entries, or 640 MB, a second on eight threads, and only the parts that a node lacks are copied.
Hence the rule for a node that is far behind: take a checkpoint once the log to apply is larger than
the store. That errs towards applying, which needs no donor's disk.

## A full disk

Tried with each of five nodes on its own small tmpfs, at 2,000 payments a second, filling the
leader's and then everyone's. Nothing was lost, every node carried on once there was room, and
`verify` passed on all five. Two things were wrong:

- A follower that could not write showed no lag and passed its health check, because its own commit
  index had stopped too. Found by reading; it now raises an alarm and takes no transactions.
- With only the stores' volumes full, each new leader handed over on every retry: 60 terms in four
  seconds. A node now hands over once for each fault. The same test then took three terms.

The process test stands in for a full disk with a limit on file sizes, which needs no mount.

## On a quiet machine

At c606237, with a follower emptied at second 5 of 170, p99 was 23 ms and nothing was refused. The node had not finished by then.

A second run, of 250 s, saw it serve again after 191 s. That run began badly: 3,000-8,000 receipts a second for its first ten
seconds, from before the follower was emptied, and 177,800 refusals in all. From second 28 on, no second had p99 over 57 ms. The
slow start was not traced; the machine had been idle, and the state may have left the page cache. So every phase of a rejoin
has been seen within 100 ms, but not all in one run.

## Four donors

One stream never reached its 200 MiB a second, because it syncs and checks in line. Raising the rate would load one follower and one
link harder, whereas every node has the genesis parts under the same names. So in a copy of over two seconds, three more followers
each take the largest missing part that they offer, while the first takes the smallest, which only it has (7c90ecf). One that fails
puts its part back. The first keeps its call alive meanwhile, or it would lose its checkpoint. A trial that killed one of the four
mid-copy ended with `verify` passing. Its first attempt showed that in a cold start, when every node is recovering, none would
assist; now any but the leader does.

`forewarn bench --wallets 200000 --slots 60000000 --cache 1GiB --rate 20000 --rejoin-at 2 --series`, 3.4 GB, on a quiet machine:

| | Copy | Scan | Serving after | p99; in the worst second of the rejoin |
|---|---|---|---|---|
| One donor (0d614c1) | 19 s | 5 s | 28 s | 19.7; 26 ms |
| Four | 5 s | 5 s | 12 s | 19.3; 24 ms |

The scan then went from eight threads to sixteen, which was not timed. Scanning each range as its parts arrive would hide the scan
altogether, but needs a store that opens with parts missing; reasoned, and not built. Once nodes have rewritten their oldest runs,
those differ, and only the genesis is shared. The log, which in time is most of a copy, still comes from one donor.
