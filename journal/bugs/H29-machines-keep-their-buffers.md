# H29: a machine kept the buffers of its largest call
Status: fixed

**Found by** the stress tester. Sixteen seconds of large calls took 700 MiB, which the node kept.

**Cause.** revm never shrinks its memory, frames, journal or transient slots, and each warmer keeps its machine.

**Fix.** A machine drops them after any run of over 500,000 gas. A run with no result goes by its gas limit. Gas is the measure because revm does not show how many frames it keeps.

**Test.** `a_machine_gives_back_the_memory_of_a_large_call`, which was expected to fail before.

**Cost.** One comparison on a payment's path. A larger call, or a cold try of one with a high gas limit, allocates its frames again.
