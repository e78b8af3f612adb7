# H31: an account's newest page failed without the archive
Status: fixed

**Found by** the tester of reads. A shop's newest 50 transfers gave an error in a bucket's outage, though the node held them all.

**Cause.** One step of a search read a page of each tag over the whole range. The outgoing tag had too few postings, and so went on into the archive.

**Fix.** A step ends where the archive, a gap of the index or given-up history begins or ends.

**Tests.** `a_step_from_the_newest_block_needs_no_archive` shows that the whole range fails, and the step does not. `an_accounts_newest_page_needs_no_archive` also passes on 0.5.0, even with an emptied node, and I did not find out why. So only the tester's script shows that statements take such steps.

**Cost.** One more step for a search that crosses such a place.
