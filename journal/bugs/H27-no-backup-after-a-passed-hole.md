# H27: after a forced start had passed a hole, `backup` named no way on
Status: fixed

**The lead** said that no backup can be made then. On real nodes, one can: after `accept-loss --through`, a new backup succeeded and passed `verify`. Until then it fails rightly, since a lost member may have the blocks.

**Fix.** If every node has `history-incomplete`, the error says what to do.

**Test.** `with_no_archive_the_loss_of_every_nodes_old_blocks_can_be_accepted` now asks for those words.
