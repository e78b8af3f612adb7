# One way to warm

## The problem

Release 0.1.0 found keys in seven ways and guessed values in three. It warmed 32 keys from a hint, and found the rest when the
transaction's nonce came up, one dependent read after another. On `bulk`, where one transaction in 50 reads up to 600 cold keys, it
gave receipts to 3% of 20,000 a second. A speculation was a coroutine that parked at each cold key, so 600 independent keys took 600
reads of 0.5 ms in a row: 300 ms, with every later nonce of that sender waiting.

## Options

| For a transaction with no program | 600 keys, three deep | Verdict |
|---|---|---|
| Park revm at each cold key (eb74cb0) | 600 waits, one run | Deleted, with its coroutines |
| Run again at each cold key | 600 waits, 600 runs | Lost to parking [long ago](execution.md) |
| Mark unread values as unknown, in an interpreter of our own | 3 waits, 4 slow runs | Reasoned only. It is a third implementation of the EVM |
| Guess what each instruction last loaded | 3 waits, if the guesses pass the checks | Reasoned only. `require(record.id == id)` defeats any guess, and it needs learning |
| **Take unread values as absent, and steer clear of reverts** | 3 waits, 4 runs of 0.8-1.7 ms | Chosen. It keeps no state between transactions |

The same `Warmer` runs on followers and on the leader. Programs, hints and the scout are only its sources of keys. It replaced
[stand-ins](stand-ins.md), [recipes](recipes.md), studies, [trust by position](hint-budget.md) and the speculation crate.

## What failed

`bulk` on nine machines, at 20,000 a second, one run each. A transaction that the scout cannot finish in 24 passes goes to the slow
tier and reads one key at a time, so each of these mistakes hid the gain whole.

| The scout | Receipts a second | Wide transactions that went slow |
|---|---|---|
| Avoids a branch that reverts before it branches again (5f5f6af) | 1,742-3,372 | About a quarter |
| And gets back the gas of writing slots that it guessed empty (6015c30) | 2,427 | About a quarter |
| And avoids a branch whose *every* way reverts (4aaee13) | All | None |

I guessed the gas first, from arithmetic: a slot that looks empty costs 22,100 to write, and the sender allowed 8,000. That is real, and has
a test. But the cause on this contract was `revert BadMandate(list[i])`: building the message checks the array's bounds, so the way to the
revert has a branch of its own. Printing each pass showed it in a minute, and I should have started there.

**The allowance for hinted keys leaked.** It was debited when a hint was read, and repaid when the job ran. A job that was warmed again
lost its count, so an honest follower soon had 95% of its keys ignored.

**And it was blind.** It took the number of keys that execution read for the number of hinted keys that it used. Ten wrong keys on a
`heavy` payment without a program scored 88% accurate, and doubled the leader's reads for good. The scenarios had missed it, since their workloads all have
programs. Each key is now looked for, and a good record is worth 16,384 wasted keys, where 131,072 bore five seconds of wrong hints unnoticed.

## Hints carry no keys for a program

The leader must hash every key itself in any case, to know that it is the right one. With a program that *is* finding the keys, so keys in
a hint would save only waiting, and cost 53 bytes each. With witnesses there is no waiting either. So for most payments a flood of
false keys is never even looked at.

## Time limits

Gas is a poor measure of time: 3 million gas is 2 ms of storage reads or 180 ms of P-256. So a supervised run looks at its thread's CPU clock
every 25,000 gas, and a precompile that could outlast the limit is first tried with only the gas that there is time for. It is CPU time, not
wall time, so that a preempted thread does not send a payment to the slow tier. The large tier began at 10 ms, and was doubled to leave
room for slow machines; the failures that prompted that were really the scout's.

## Lanes

[Lanes](scout.md) stay, for keys that a hot value picks, but simpler. A lane is dissolved when its reads are in and its jobs are tried again in
order, where it used to be merged, replanned and shrunk. Only values that pick keys are planned, which a program knows, so a stalled payment
no longer draws in every other that shares a total. `auction` takes 3.3 attempts a payment. With the lanes' reads on the executor's thread it
took 45 µs of that thread, so they moved to another (b0ba98f).

A deep chain behind a value that changes every block can never be read ahead. The first rule ran it on the executor after a second with no
ordinary transaction, and `lottery` at two a second had 4 of 30 refused, because its own small draws broke the quiet. It now runs in any
lull, and gives way when something arrives.
