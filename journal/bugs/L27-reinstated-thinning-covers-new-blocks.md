# An order to drop write sets could cover new blocks after a forced start
Status: fixed, before any release

**Found by** the core tester, a model, by reading. It was not shown on real nodes.

**Cause.** The order names an archived block, and is put back from any head. If the archive that had that block is given up, the chain ends sooner, and new blocks get the numbers that the order names.

**Fix.** The leader puts it back only up to its own last block.

**Test.** `an_order_to_drop_write_sets_is_put_back_only_for_the_blocks_that_were_kept` covers the rule, and not the leader's use of it.

A period whose loss was accepted had [the same mistake](L27-reinstated-loss-covers-a-new-period.md).

**Cost.** None.
