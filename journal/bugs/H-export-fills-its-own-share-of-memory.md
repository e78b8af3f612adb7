# `export` of busy blocks failed within a second

**Found by** the tester of clients' reads, on an idle cluster with 2,000 transfers in each block.

**Cause.** It kept up to 128 blocks in flight, whatever their size, which filled its client's share of the node's memory. Without `--follow`, the first `server busy` ended it.

**Fix.** It keeps about 32 MiB in flight, judged by the last block, and asks a busy node again for a minute.

**Test**, seen to fail first: `an_export_of_large_blocks_asks_for_few_at_once_and_outlasts_a_full_share_of_memory`.

**Cost.** A block that can never fit now fails after a minute, and not at once.
