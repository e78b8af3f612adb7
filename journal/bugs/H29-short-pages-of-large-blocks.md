# H29: a page counted only its reply
Status: fixed

**Found by** the tester of reads. Pages of five rows took an idle node up to 398 MiB past its bound.

**Cause.** Each held a whole block, all of its matching events and its extract, or all of the block's rows. Up to 192 threads did so at once.

**Fix.** A statement asks its job's room first, so the lanes and the budget apply. It learns a block's size from its frame, before it decodes it. Helpers read only small blocks.

**Test.** `a_short_page_of_a_large_block_needs_room_for_the_block`.

**Cost.** Large blocks are read one at a time, and the first of a run twice. Such a page can get -32005. One block counts for 48 MiB at most, so that any can be read.
