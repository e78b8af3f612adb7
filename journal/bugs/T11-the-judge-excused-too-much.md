# T11: the fault run's judge excused more than the manual does
Status: fixed, but for the last table

**Found by** the checker of 0.5.0's tests, a model that wrote none of them. The fault run also asked for no statement, used no cursor or key, and never read its archive.

## Excuses

| What was excused | Now |
|---|---|
| Failed reads were dropped | They are recorded. `null` or a final error for what had a receipt breaks `no-false-none` |
| `txpool is full` and "not taken", at any time | Not from a node that is seen to be well. Each node must also give a receipt after the last fault |
| "Takes too long", and any unknown code | Never. No transaction of these clients is slow |
| "One succeeds" during any order, or if a call took 1 s | Only during a failure. A slow call needs a broken link or an election in some node's log, or a node that is not back |
| A third second for `duplicate` | Gone, if the node had given a receipt from that block |
| Any complaint of a node that was ever flipped | Only `verify`'s, and only while it has those files. `replay` runs on another node |
| `null` for a hash, unless that node had served the block | It must cover every node's receipts. So must a nonce at `latest`, a log query and a batch with `pending` |
| The status `unknown` | Only after 5 s |
| Either base fee, once a run had `rules` | Only one that was in force while the block was made |
| A silent subscription, and `filter not found` | Silence for 10 s needs a pause of that node, and a lost filter needs a failure |
| A command that fails for 180 s | One that fails within a second needs a failure. `--at` may be refused, as the manual says |
| A node's own restart | It needs an order, flipped bits, a planted bug, or peers that have trimmed |

One excuse was missing: `lose-site` pauses nodes too, and the manual allows `undated` after a pause. The record now has each SIGSTOP. Another model checked that replacement, and found its bounds unchanged.

## New checks

`statements-are-exact`, `cursors-resume`, `rules-hold`, `ended-keys-stay-ended` and `archives-restore` are described in [the manual](../../docs/promises.md). Each has tests in `crates/bench/src/faults/judge/tests/` that give the judge a record which breaks it. None has a planted bug in the product.

## Judging availability on a busy machine

A machine that is starved is a pause and an overload, which the manual excuses and the record does not show. A fixed allowance would either fail sound nodes in CI, or be too long to judge anything. So a node counts as well only by its own answers: receipts for new payments within 0.2 s, with no gap, from 3 s before a call until after it. The busier the machine, the fewer calls are judged.

Two first versions were wrong, and were changed after reading the code, before any run failed:

- The 2 s of `duplicate` were counted from any answer that showed the block. But a read can show it before the gateway's thread has noted it.
- Any error for a read at the head counted against a well node. But a node without sums needs its peers' threads of low priority for that.

## What the stricter run found

No promise broke in about 40 runs of thirteen mixes of faults, most with a seed of their own. Eleven were on two cores of a crowded machine. That is a small sample: the machine had no room for more.

- Writing the check of removed clients showed [a bug](T11-removed-client-reads-later-blocks.md).
- Just after a blackout, trimmed nodes gave -32603 for values that nobody could confirm yet. That is [a known bug](P-unconfirmed-value-is-an-internal-error.md).

**Cost.** Each run with faults is 6 s longer. The run of all 27 kinds takes about four minutes on a crowded machine, in place of one of 17 kinds. One new run, with a restore, takes one to two.

## The check of this change

It changed the judge and every fault run's workload, and landed with no check. Later a model that wrote none of it compared the old code with the new, by reading. **One thing was weaker, and is back beside the new.**

| Change | Verdict |
|---|---|
| 6 s of calm at the end | **Weaker in one way.** Traffic could mend a node before the closing reads, and no node was stopped and verified just after its return. `--no-calm` ends as before, and `nodes_that_have_only_just_come_back_are_read_stopped_and_found_sound` uses it. It has three faults; the longer runs keep the calm |
| The runs of 17 kinds, and of 14 faults with rules, were replaced | They had been put back already |
| Seven commands of rules, not six | The 14 faults no longer reach the last `disallow`. The run of 21 does all seven, among the same kinds of fault |
| More clients | The old ones draw their seeds first, and do what they did. The injector's draws are the same |
| `replay` on a node with no flips | As strict: a flipped node's complaint was excused, and so decided nothing. With no flips it is the same node |
| The model takes each block's own base fee, and passes over `not authorized to send` | As strict: `rules-hold` judges both, and with no change of rules allows only the first fee and no such refusal |
| Excuses for `duplicate`, `undated` and "one succeeds" | Each is the same or narrower |
| The judge's own tests | An honest `null` is now earlier, since a later one breaks a promise. One doctored record breaks one more. No assertion is gone |

## Left

| What | Why |
|---|---|
| A third second for `undated` | The manual allows it for a node that was held up, and the record cannot show that |
| Any failure excuses every node, and lasts 3 s more | The manual says "a node or a connection", and does not say which |
| `lose-majority` destroys flipped nodes first | The rest must have a sound copy of each entry. The manual now says so |
| Revoked operators, quotas and roles; a client's WebSockets after its removal | Not in the fault run. The manual lists the first three under what no fault test checks |
| The archive is restored only after a clean stop | So it is not caught in the middle of a write by a power cut |
