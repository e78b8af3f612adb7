# H29: a node passes its bound on memory

**Open.** No fix has been tried for these five cases, which were found in 0.5.0. The bound is the cache plus 1 GiB.

The one test is expected to fail. It measures the cause, and not a node's peak under load.

| Case | Found by | Cause | Test |
|---|---|---|---|
| Large calls take 700 MiB, which the node keeps | The stress tester | Each `Warmer` keeps its `Machine`, which keeps its largest buffers | `a_machine_gives_back_the_memory_of_a_large_call`, in `crates/evm/tests/memory.rs` |
| Two clients' subscriptions take 630 MiB outside the API's budget | The stress tester | The matcher has a hash table for each key, and two keys for each account | None. One that read a node's memory after 500 subscriptions saw 213 MiB. But it saw under 100 in two of eight runs on two busy cores, for no cause that was shown, and was withdrawn |
| Polls for receipts take three times what they count for | The stress tester | `CALL_BYTES` allows 1 KiB, and a waiting request takes about 3.3 | None. The peak depends on how many polls wait at once, and so on the machine's speed |
| Calls that touch much code hold about 170 MiB each | The stress tester | By reading: nothing bounds the code that running calls hold together | None. It needs many calls at once, and failed only three runs of five with 8 worker threads |
| Short pages of an account with very many logs take hundreds of MiB | The tester of reads | `Room` counts only the reply, and not the blocks and events that a page is made from | None. It needs 600 very large transactions, and many pages under way at once |
