# X5: work that was not charged let one sender stall all payments

Status: fixed

**Found by** the stress tester, the execution tester and the guards tester.

| How it showed | Cause | Fix |
|---|---|---|
| 1,000 wide calls of a new function stopped payments for 2-4 s | Each got 16 passes among the payments, taught nothing, and then went to the large pool past every bound | A draft ends at its first pass that runs out of time or shows too many keys, and that raises the guess. The job then queues for its turn in the large tier, and is charged again if the guess has doubled |
| 6,000 calls that logged 600 KB stopped them for 6 s | Only the transaction's own bytes had a cost | Logs and new code cost the same, wherever a call is measured |
| Programs of 6 ms queued among payments | A program's time was in no cost | A path knows the most that its turn takes, with every digest that a changed value would repeat. That is charged, and past 0.4 ms the job is costly |
| One MODEXP held payments for 1.5 s | Before Osaka it takes up to 160 ns a gas and not 60. And a precompile that was tried with less gas was then run again | [Its time is worked out from its input](H-modexp-refused-under-traffic.md). The trial's result is kept. The sandbox refuses one that would pass its deadline |
| A released run of 200 costly calls kept other senders' for 7 s | Each went to the front of the line | Costly jobs alternate, as ordinary ones did |

The first version ended any ordinary draft whose pass had taken 0.4 ms, even if the pass had reached its end. An existing test, whose clock is coarse, then sent payments to the large tier. Only a pass that was stopped counts now.

It also added a program's time and every log to the cost. The benchmark's paths take 2-16 µs, and `bulk`'s lists 94-444, so that moved lists of 184 reads to the large tier, and nearly doubled the price of the largest payment.
A program's time is now only a floor for the cost, and the first kilobyte of output is free, which leaves those as they were.

**Tests.** Four in `pipeline/tests/pipeline/costly.rs`, and `nor_is_a_modexp_that_is_slow_for_its_price` in `evm`, all failed before the fix. All six scripts and their controls exit 0.
On a busy machine, other wallets' p99 was 86 ms beside the wide calls and 145 ms beside the logs. Beside a batch of new functions every second it was 213 ms, with none refused. The promise is 100 ms.

**What remains, by reading.** Calls of ever new functions each take one pass of 0.4 ms among payments, a thousand in a row. A program is charged for the path that its preparer took, and a hot value can send the executor down a longer one.

**Cost.** It is on every payment's path, and was [timed with the other fixes](../cost-of-0.4.0.md). Long programs cost more, so fewer are admitted at once. Before Osaka, `eth_call` refuses a MODEXP that could outlast its deadline.

**A slip in this fix.** A job that went back to the fair queue was decoded and checked a second time. That cost a signature's recovery, and failed 474 of Ethereum's
state tests, which hand the leader transactions that no client could send. The job now keeps its checked transaction.
