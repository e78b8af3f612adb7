# `export --follow` joined a block to another chain's receipts
Status: fixed

**Found by** the clients tester. The cluster was restored from an older backup while blocks were in flight, and the export wrote dozens of such lines.

**Cause.** A block and its receipts were fetched by number, and each call was retried alone.

**Fix.** The fix of `export --follow`'s silence after a restore had already made receipts name their block's hash, with no test. The tester ran the code from before it.

**Test**, which fails on 0.5.0: `a_block_is_not_joined_to_another_chains_receipts`.

**Cost.** None.
