# An early election left a planted fault with nothing to spoil
Status: fixed in the test

**Found** at a load average over 200. `no_client_sees_a_leaders_wrong_store` broke no promise, but no node logged that its store was wrong.

**Cause.** The plant chose the cluster's second leader, and put back the slots of the last 100 blocks. A starved cluster can elect again before any slot is written, or skip that leader before it takes office.
The failed run's logs were not kept. One `move-leader` at block 1 gave the same result: five leaders, and no contradiction.

**Wrong guesses.** That a kill lost the planted values before they were found: they are found within 150 ms. That the node blamed its cache: nothing was blamed.

**Fix.** The first leader that finds 100 such writes plants them, and makes a file so that no other does. With the same early election, the third leader planted 228 values, and found them.
The flags, seed and assertions are unchanged. `stale-fill` shares the plant.

A rule that reads only the log, such as "until a block is withdrawn", was rejected. A node may repair itself before it makes a wrong block, and then every leader in turn would be spoiled.
