# H31: after `accept-loss --period`, an emptied node finds no old hash
Status: open, with no test

**Found by** the tester of reads, as a lead. I reproduced it once.

**How it showed.** Period 5 lost its index, and the loss was accepted. An emptied node then did not give a receipt of a sound, earlier period by its hash within a minute, and had no `indexing-failing`.

**Cause,** by reading. A node makes each summary of hashes from all its periods' pieces (`input_of` in `index/src/upkeep/summarise.rs`). One lost piece fails the whole summary, until the span has passed it.

**To try.** End summaries of hashes at lost periods. Unknown hashes must stay errors.
