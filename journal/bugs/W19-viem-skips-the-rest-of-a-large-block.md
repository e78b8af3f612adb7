# W19: viem skips the rest of a large block when its filter is lost
Status: fixed for a node that fails. Open where the filter itself ends

**Found by** the leads tester. One block had 30,000 events, which take two polls. The filter's node was killed between them. viem reported one error, and never heard 6,687 events.

**Cause.** viem's `watchEvent` makes a lost filter again from the block after its last log. It also drops any reply of over 10 MiB, so such a block must be split.

**Fix.** The filter is no longer lost with its node, since [the members share it](../shared-filters.md). The tester's script exits 0.

**What is left** needs the filter to end between two polls of one block, as when most members crash at once. Each of these remedies was reasoned, from viem's source.

| Fix | Why not |
|---|---|
| Give the block whole | viem drops the reply, and loses all of it |
| Refuse such a block | The listener would be stuck for good with no fault, where today it hears everything |
| Begin the new filter where the old one stood | The request is the same bytes as any client's that wants the next block, or has fetched the gap. Those would get logs from before their `fromBlock` |
| End the reply with a log of an earlier block, or with no block number | That is a false log |
| Write a cursor to disk while it is within a block | It helps only if the node is back before any other node is polled, which says `filter not found` after 5 s. That would pass the tester's script, which has no balancer |

The first was then tried, with viem's `watchEvent` against a mock node. It heard all 20,000 logs of an 8 MB reply. Of a 12 MB one it heard none, and reported no error. Nor did compression help: viem counts the bytes after it, and dropped a reply of 108 KB.
So such a block must be split, viem can ask again only by whole blocks, and any filter can end. No answer to its request is right for every client that sends it.

The client is told that its filter has ended. [A feed with a cursor](../../docs/feeds.md) has no such gap.

**Test**, expected to fail: `a_filter_that_is_made_again_as_viem_does_misses_nothing_of_a_large_block`.
