# H26: an empty index and a new archive waited for each other

Status: fixed

**Found by** [the seeded story](../seeded-story.md), in one seed of about 1,500.

**How it showed.** A restored cluster lost one archive before its index had been fetched. The other held every period, but the log did not yet say so. Nothing was stored or searched again, with `archive-behind`. A backup's periods in a lost archive's place would do the same to nodes that had all lost their index.

**Cause.** The index goes on from an archive's period, and a node added only the periods that its index had.

**Fix.** A node with no frozen period and a trimmed log adds as many as a lost archive held. They are checked against that archive's seals, as before.

**Test.** `nodes_without_an_index_take_up_periods_that_were_put_into_a_new_archive`. The seed failed without the fix, and this test was not run so.
