# H31: a subscription never caught up from the archive
Status: fixed

**Found by** the tester of clients' reads. With a bucket that answered in 30 ms, a feed got 27 blocks a second, and fell behind for ever with no error.

**Cause.** Subscriptions, filters and `eth_getLogs` read one block for each round trip. `export` had 8 threads, and all clients shared 16 requests.

**Fix.** A reader that must wait for the archive reads its next blocks at the same time, into the cache of old blocks, so it holds no more than before. It takes a quarter of that cache at most.
The threads for this are shared by client, as a pool's are. Single reads have a pool of their own, and a bucket takes 128 requests, which is all that a node's readers can make.

That alone gave 63 blocks a second on a crowded machine. A feed now takes the blocks that were read ahead without a trip to the pool, and searches for up to 512 at a time.

**Also.** After a timeout `eth_getLogs` suggested all that it had reached, which a second try could miss. It now suggests what it reached in half the time. An archive's timeout gives a range too. Neither has a test.

**Tests.** Three in `rpc/tests/api/archived.rs`, and `a_client_that_takes_all_the_helpers_it_can_leaves_another_some`.

**Cost.** Up to 49 blocks are read that a query may not use. A folder still takes 16 requests for all clients, since each that hangs keeps a thread.
