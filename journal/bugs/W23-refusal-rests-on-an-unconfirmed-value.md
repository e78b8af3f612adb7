# W23: a wrong store had an applied payment called expired
Status: fixed

**Found by** the core tester. With one wrong bit in the leader's copy of a nonce, a repeat of an applied payment got `transaction expired`, or `not authorized`. A wrong bit in a delegation had a sound wallet told `sender not an eoa`.

**Cause.** A refusal could name one value for a second record to confirm. These named none, or one of two.

**Fix.** One closure makes every refusal of the executor. It always names the sender's account, and adds the rights or the code if those were read.
A premise whose block had left the node's history also counted as confirmed. History is never under 4,096 blocks, so that exception is gone.

**Tests**, seen to fail first: the three in `crates/pipeline/tests/pipeline/premises.rs`.

**Cost.** A refusal for lateness waits for one confirmed read, as other refusals do. Payments that are applied pay nothing.
