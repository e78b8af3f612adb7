# Soon after `accept-loss --period`, a forced start never ended
Status: fixed, but for the case with no state after the gap

**Found by** the tester of the operator's tools, a model. Every member failed to copy the archive's end, at a period that had been given up. The only way on, `--lost-archive`, lost the receipted blocks after the gap.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A copy first compares its log with the archive's base. The next read looked ahead from there, into the gap, and failed before it sought the entry that was wanted | A failed look ahead is a miss |
| The search for an entry's period failed at a lost period whose seal is lost too | It takes the start of the next period that has one |
| A node whose store opens asked only the archives, though its log ended before the gap and a peer had passed it | Peers and archives take turns |
| A checkpoint's base was the last period that it had recorded, which may be before the gap | The base follows the last loss that is 512 blocks before the checkpoint |
| With no checkpoint that gives a base, the archive gave no entries either | It gives entries |

**Tests.** `late_entries_are_given_though_the_period_after_the_base_is_lost`, `entries_on_both_sides_of_lost_periods_are_found` and `a_node_whose_archive_fails_to_lead_to_an_orders_entry_turns_to_its_peers_and_back`. The last two causes were found by reading, and have no test of their own.

**Cost.** None on a payment's path.

**Wrong guess.** The finding blamed the choice of checkpoint. The stuck members needed none.

**Also tried**, just after a gap was accepted, with no fault: a move to a new archive, a cold start with two empty disks, and a restore after each once the chain had grown.

**Left open.** If every member that is left ends before the gap, and the archive has no checkpoint 512 blocks after it, no state leads to the later blocks. The alarm now says so. While members are down, that checkpoint waits for their turns, and `archive-behind` lasts. By reading, a node that has fallen back to an older checkpoint from before the gap is offered the newer one again only after a restart.

`a_checkpoint_400_blocks_after_a_lost_period_leads_to_the_later_blocks` is expected to fail, and its twin with 600 blocks passes. The archive has a state from after the gap, but offers it only with a log that begins in the lost period.
