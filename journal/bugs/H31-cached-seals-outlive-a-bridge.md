# H31: cached seals outlived an accepted gap

Status: fixed

**Found by** [the seeded story](../seeded-story.md), in one seed of 300.

**How it showed.** After `accept-loss` for an archive that ends before the logs, a node could not read sound periods after the gap, nor summarise them, until it was restarted.

**Cause.** Those periods get new seals. A read starts from any cached seal, and an old one leads to seals that are gone. The cache was emptied only when the node had itself seen the gap come and go, which one that is paused does not. It is [the same mistake](H31-cached-seals-outlive-a-new-beginning.md) as with a new beginning.

**Fix.** A cached seal is used only under the beginning and the gap that it was read under.

**Test.** `seals_that_were_read_before_a_stretch_was_given_up_lead_no_read_astray`, seen to fail first.
