# H31: after `accept-loss --period`, an emptied node found no old hash

Status: fixed

**Found by** the tester of reads, as a lead. An emptied node refused 260 of 429 known receipts, nearly all of sound periods, and failed `/health`.

**Cause.** A node makes each summary of hashes from all its periods' pieces. One lost piece failed the whole summary until the span had passed it, and those blocks counted as being indexed meanwhile.

**Fix.** Summaries of hashes end at a lost period whose hashes the node has never had. That period is asked once a minute, and is merged like any other if its piece is sound or has been put back. It does not count as being indexed. Unknown hashes stay errors while the span has it. A lost seal no longer keeps a node from finding where its span begins.

The tester of fixes found that this held only while the older pieces were cached. The lost period's error came first, and hid that the search needed only leave to wait for the archive. That want now counts for more.

**Rejected.** One summary with a mark for the lost period. After going back, 0.5.0 would take it for complete, and say `null`.

**Test.** `a_new_node_finds_every_hash_but_those_of_lost_periods` in `crates/index/src/tests/archived.rs`.

**Cost.** A look-up reads one more summary for each such period in the span.
