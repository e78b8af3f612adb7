# Before Osaka, a quick MODEXP was refused under traffic

Status: fixed

**Found by** reading [X5's fix](X5-work-that-is-not-charged.md), which caused it.

**How it showed.** On four real nodes of a Prague chain, beside transfers, a call that read the block's number and made a MODEXP of 4,096-bit numbers for 2.8 million gas got `transaction takes too long`. It takes 25 ms.

**Cause.** Every MODEXP was taken to need 200 ns a gas, so one of over 1.25 million gas could not fit in the 250 ms for which the leader will hold up payments. That rate is only true at the edges.
These are ns a gas, on a busy machine, for the slowest of three bases:

| Modulus, in bytes | Exponent, in bits | Odd modulus | The slowest even one |
|---|---|---|---|
| 8 | 400,000 | 112 | 175 |
| 16 | 400,000 | 46 | 58 |
| 32 | 400,000 | 22 | 25 |
| 128 | 32,768 | 10 | 11 |
| 512 | 2,048 | 9 | 8 |
| 4,096 | 17 | 20 | 23 |
| 4,096 | 2 | 42 | 259 |

**Fix.** The time is worked out from the lengths, the exponent and the modulus's parity, in `crates/evm/src/modexp.rs`. The estimate is at or above each of those figures, and within three times.
It also covers the last row, which 200 did not. The same call is now applied in 60 ms.

**Test.** `a_modexp_is_begun_if_its_input_shows_that_there_is_time` in `evm` failed before the fix.

**Cost.** None. A call whose estimate passes 250 ms is still kept out by traffic that changes what it reads, [as any other is](H14-valid-calls-refused-when-calm.md).
