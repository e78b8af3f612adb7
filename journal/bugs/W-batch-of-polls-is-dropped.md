# W: viem dropped a batch of polls, and its watchers stopped or lost events
Status: partly fixed

**Found by** the fourth clients tester, with no fault. Two watchers on one client with `batch: true` had 9,500 events each. Neither heard one again. A client whose event loop was busy lost 19,000 with no error.

**Cause.** [A poll's 8 MiB](W9-poll-loses-its-changes.md) was for each call, and viem's 10 MiB is for the reply.

**Fix.** A batch's polls wait for its other reads, and then share what is left of 8 MiB, less 4 KiB for each payment. Each first finds its changes, and one with more than an equal share of what the smaller ones leave searches again for less. If not even one change fits, it takes nothing and gets -32005.

| Rejected | Why |
|---|---|
| Equal shares, whether wanted or not | A busy filter among ethers' batch of 100 would get 130 logs a poll. Reasoned |
| First come, first served | Built first. The tester of the fixes showed that the same filters lose each time: two of six were a minute behind, and four were current |

**Tests** in `crates/rpc/tests/api/pages.rs`, seen to fail first: `the_polls_of_a_batch_keep_its_reply_within_what_viem_reads`, `the_busy_filters_of_a_batch_have_equal_shares_of_its_reply` and `a_poll_takes_nothing_beside_a_read_that_viem_would_drop`.

The script exits 0. Its busy client still loses events: it takes over its own 10 s to read even 5 MB that its machine has acknowledged, and repeats the poll. [No node can tell that](W9-poll-loses-its-changes.md).
With `retryCount: 0`, as the manual advises, it gets an error.

**Cost.** A batch's changes had 30 MiB, and nothing in a request names viem. So ethers' listeners, which share a batch, now fall behind at 3,000 events a second in all, unless `batchMaxCount` is 1.
They lose nothing, where viem did, so the fix stays. `the_listeners_of_one_ethers_provider_keep_up_with_three_megabytes_a_second` is expected to fail. A poll beside over 8.5 MiB of other results must be sent again without them.

## ethers has its room back
"Nothing in a request names viem" was a wrong guess. viem calls `fetch`, which adds `accept`, `user-agent` or `sec-fetch-mode`. ethers under Node uses `http.request`, and adds only `accept-encoding: gzip`.
A request with that value and none of those headers now has 29.5 MiB for its polls, each of which still has at most 8.

Giving the room to every request with no `user-agent` was rejected. A wrong guess of ethers loses changes, and a wrong guess of viem only slows them, so the node asks for a sign of ethers.
`cf-worker` counts as `fetch` too, since Cloudflare's Workers are remembered to add none of the other three. That was not run.

The test above now passes, with ethers' headers, and `a_batch_that_may_be_viems_has_no_more_room_than_one_poll` is beside it. ethers in a browser keeps 8 MiB.
