# H31: `forewarn_getBlockByTime` failed once with a sound archive
Status: changed by reading, not reproduced, with no test

**Found by** the tester of reads, once in about 12,800 calls.

**Likely cause.** The summary that it asked had just been merged away, and `archived_around` had no second try.

**Fix.** It now asks any other summary that has the period, as other searches do. That costs nothing.
