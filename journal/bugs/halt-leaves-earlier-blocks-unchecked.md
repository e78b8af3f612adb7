# A halt leaves earlier blocks unchecked
Status: open

**Cause.** With `audit_share` under 1, a halt hides the block that was found wrong, and those after it. Nobody goes back to the blocks that were not drawn, so an earlier wrong one is still served. [The cure was weighed](W23-stores-that-are-wrong-alike.md), and not built.

**Test.** `a_halt_finds_an_earlier_wrong_block_that_was_not_drawn` is expected to fail. Blocks 1 and 4 are wrong, and the halt names block 4.
