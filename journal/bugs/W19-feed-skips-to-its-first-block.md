# W19: a feed with a cursor skipped to its `fromBlock`
Status: fixed

**Found by** the record, reads and public testers, each alone. A poll like the manual's, with `fromBlock: "latest"`, missed 32 of 40 logs. `export --logs --output`, run again with a later `--from`, missed all 40, and succeeded.

**Cause.** Pages and subscriptions began at the later of `fromBlock` and the cursor. A tag moves with each poll, and so does a number that a service works out at each start.

**Fix.** `Blocks::resumed` is applied as the arguments are read, so no method sees the client's `fromBlock` beside a cursor. In descending order a number is the far end, and stays. A tag there lost the rest of the first page's block, and now means the cursor's block.
`export` sends no `--from` with a cursor, since a node of 0.5.0 may answer.

**Tests**, seen to fail first: `a_feed_goes_on_from_its_cursor_whatever_its_first_block_says` and `an_export_of_logs_goes_on_from_its_cursor_whatever_its_first_block_says`.

**Cost.** A client can no longer skip ahead by raising `fromBlock`. It must drop its cursor. Gaps in earlier feeds left no sign.
