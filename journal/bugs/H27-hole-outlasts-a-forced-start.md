# A hole in an old segment outlasts a forced start
Status: fixed

**Found by** the simulation. A committed entry of a sealed segment was damaged on every running node that had it. The members that lacked it could never catch up, so the cluster stayed down, even after `resume --lost`.

**Cause.** A start repairs or gives up only the log's end. The holder's store had long passed the entry, but its log claimed to have it, so nobody copied that store.

**Fix.** Under the operator's order, and only while the hole keeps a majority back, the holder moves its base past that segment: `leave_hole`, in `recovery/src/history.rs`. The others then copy its store, as they do after a trim. No file is removed, and no later block is lost.

**Test.** `a_forced_start_passes_an_old_entry_of_which_the_only_copy_is_damaged`.

**Cost.** Blocks before the hole give errors, unless an archive has them.

## A later hole

That fix needed the whole segment to end 256 blocks before the store, which opens only with those. Seed 90 of `lost_nodes_that_return_with_entries_that_were_given_up_change_nothing` was a case that it missed.

| The hole is | A forced start now | Test, in `rejoin/holes.rs` |
|---|---|---|
| Over 256 blocks before the store, in a segment that ends later | Copies the segment's end to a new one, and begins the log there. Nothing after the hole is lost | `a_forced_start_keeps_the_blocks_after_a_hole_…` |
| After the store | Notes it in `log/hole`, and restarts the node. That start takes it for damage to the log's end, so the usual rules decide what is given up | `a_forced_start_ends_the_chain_at_a_hole_…`, `so_it_does_if_every_member_has_that_hole`, and seed 90 |
| Among the store's last 256 blocks | Fails, and says to move `data/store` aside. The node then copies an older store, which is the case above | `a_node_whose_store_cannot_open_for_a_hole_names_the_way_on` |

All four failed before. The store is flushed first, since a running node may have applied the entry while it was sound.

**A wrong step.** The first version left every hole alone beside a member that had recovered. If all have the hole, they may elect a leader first, and then one run in six never ended.

**Rejected:** checking all unapplied segments in every start, which needs no note. An ordinary flipped bit would then make a node rebuild all that follows it, and hold up a cold start meanwhile.

**Not tried:** opening a store without one of its last 256 blocks. That would keep the later blocks in the third case too.

Seed 74 failed beside seed 90, and was the test's mistake: a returning disk was rewritten only up to its first hole, a fault that nobody drew.

**Replaced set-ups.** `a_forced_start_passes_an_old_entry_…` failed once, since the holder's store had last been saved within 256 blocks of the hole. No stop saves a store, so where it stood was chance. That test and those of `holes.rs` now save it first. Another model checked the change.
