# An accepted loss could cover a new period after a forced start
Status: fixed, before any release

**Found by** reading [the same mistake for write sets](L27-reinstated-thinning-covers-new-blocks.md). It was shown on the real upkeep and state with a made-up chain, and not on real nodes.

**Cause.** `Reinstate` put back every accepted loss that a head knew of. If the archive that had the period is given up, the chain can end before it. The new period of that number then counted as lost: its damage raised no alarm, and nodes trimmed it without a look.

**Fix.** A loss is put back only for a period that the kept state shows in some archive. Any other is still in the nodes' logs, or does not exist yet.

Cutting by the index's count of periods was rejected. An index may lag, and the state gives every node the same answer.

**Test.** `a_loss_is_put_back_only_for_the_periods_that_a_forced_start_kept` in `crates/archive/tests/archive/losses.rs`. Without the fix there is no alarm.

**Cost.** None.
