# W: after a forced start, a filter skipped the new blocks with no error
Status: fixed

**Found by** following the clients tester's lead. A filter's node was cut off from the leader at block 3, and the filter was polled through another up to block 104. Three nodes of five were lost, and
`resume --lost` kept the blocks up to 3. Three payments later the poll gave `[]`.

**Cause.** The cursor was a block's number. Its node need not have the block, so it can outlive it, in memory or in the `filters` file.

**Fix.** A cursor also holds the number and hash of the head from which it was last moved. A poll whose chain lacks that block ends the filter, with `filter not found`. Going back to the fork was rejected: the client would never
learn that changes it was given are void. A poll that came later may have moved the cursor past this node's head, so the leader is asked afresh before a block counts as given up.

**Tests** in `crates/rpc/tests/api`: `filters::a_filter_that_has_followed_blocks_which_are_given_up_ends`, seen to fail first, and `filters::a_filter_that_a_later_poll_has_moved_past_a_nodes_head_goes_on`.

**Cost.** 40 bytes a filter. A poll reads one more block if the last was so long ago that its hash has left memory.
