# A follower's CPU

All local figures are from one shared machine at a load over 200, in builds without link-time optimisation.

## A check cost more the longer blocks took to pass

A profile of real nodes gave 21% of the checking threads to searching earlier blocks. For each of a payment's 24 keys, a check looked in every block since its hint. The first rig had hints three blocks old, and so hid it.
By the stages' times on nine machines, they were about ten blocks old there, and more in an overload.

A window now has one table of 1 MiB, with the last block that wrote each hash of a key (`check/src/stamps.rs`). Most keys then need no search. A Bloom filter for each block was not built: it would still visit every block.

`share_cost DATA_DIR 450 AGE` on 48,000 `checkout` payments, in µs for each own one:

| The hints' age | Before | After |
|---|---|---|
| 3 blocks | 42, 46, 56 | 48, 52, 57 |
| 12 blocks | 53, 62, 68 | 42, 46, 51 |

So the cost no longer grows with the age. At three blocks it gained nothing, and may have lost. Filling the table takes the herald 0.2 µs for every payment, or 1.6 for each own one, which neither column has.
A search also begins at the block that the table names, which was not timed. What is left is mostly revm.

## What showed no gain

| Tried | Result |
|---|---|
| A checker waits up to 1 ms for eight signatures (`experiments/gathered-signatures`) | With one `transfer` in each request, checkers took 30 and 30 µs, against 28 and 34. The starved generator sent in bursts, which filled the lanes anyway. It adds delay, so it was left out |
| A hinter holds 24 payments, not 4 | 145, 105 and 86 µs, against 102, 114 and 97 |
| And naps for 520 µs, not 250 | 141, 122 and 136 |

Those clusters got less CPU than their load needed, which makes batches large whatever the settings. So these runs rule nothing out. On nine machines a hinter took 238 µs a payment at 20,000 a second, 188 at 40,000 and 170 at 60,000.
That fits a fixed quarter of a core and 135 µs, so larger batches can gain at most about 17 µs at 120,000.

The API's send path took 18 µs there at 60,000, and signatures with decoding 26. In a profile at a low rate, 40% of the API was system calls, and no function of ours stood out. Neither was changed, nor were block decoding and the heir's standby.
