# X6: one follower's hints could exhaust the leader

Status: fixed

**Found by** the hints tester, with a relay that changed one follower's messages.

| How it showed | Cause | Fix |
|---|---|---|
| Ten million empty hints took the leader to 2.3 GB | The decoder took any number, and a link any message up to 256 MiB | A message has at most 4,096 items of each kind, both ways, and senders split theirs. A gateway's link takes 8 MiB |
| The leader read 5 GB of useless hints in 8 s | The same | A longer frame is not read, and nor is that link for a second |
| Junk MODEXP inputs got 98% of others' payments refused | A preparer's rehearsal counted a hint's precompiles as used, up to the gas that the call paid for anything | They count only up to the precompiles that it computed, so junk uses up the follower's allowance |
| A forger got three times its tries | One try admitted a hint of thousands of witnesses, the debt was capped, and a failure was forgotten if memory could answer | The reader takes a try as each witness fails, from a count that all threads share, and checks no more without one |

Reserving a try for each witness in flight, as the report proposed, was rejected by arithmetic: an honest follower in a burst has more than 256 in flight.

Two more of the kind were found by reading. One follower could take all of the leader's room for hints, or for messages that wait; now each may hold no more than is left free.
And a hint's witnesses kept their whole message in memory; those of a message over 128 KiB are now copied. The last has no test.

**Tests.** Three in `pipeline/tests/pipeline/allowances.rs`, one in `protocol.rs` and one in `peers/tests/links.rs` fail without the fixes. All four scripts and their controls exit 0.

**What remains.** Useless hints in messages under 8 MiB are read as fast as they come, and dropped. A limit on that rate was not built: an honest follower's late hints look the same, and its payments share the link.

**Cost.** It is on every payment's path, and was [timed with the other fixes](../cost-of-0.4.0.md): a shared count is read for each witness, and a lock is taken twice for each message. A hint carries at most 1.5 MiB of witnesses.
