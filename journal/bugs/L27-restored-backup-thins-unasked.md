# A cluster restored from a damaged backup thinned its own new blocks

The tester of the restore's fixes found it, and those fixes caused it. 184 of 240 new blocks lost their write sets, with no order.

The head's decrees brought the old `drop-write-sets` back, after `restore` had found no gaps to clear. It now looks again once they are applied.

**Test:** `operator/going_back/`: `a_drop_of_write_sets_that_lies_past_damage_…`. **Cost:** none.
