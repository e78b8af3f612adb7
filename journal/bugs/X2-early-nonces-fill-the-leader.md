# X2: early nonces, sent once, made the leader refuse every payment

Status: fixed

**Found by** the stress tester.

**How it showed.** Four wallets sent 80 MB of early nonces in falling sizes, and then made one small payment every 0.3 s. Every other payment got `txpool is full`, long after those calls had ended. A gateway could be filled in the same way.

**Cause.** Nothing ended a job whose call had gone, while its sender made progress. And memory went to whoever came first: only a newcomer could be refused.

**Fix.**

- A gateway forgets a call that is 10 s old and has no client, and *recalls* its copy from the leader. It waits the 10 s so that a client that leaves at once still has its payment made.
- When room is short, the sender with the largest claim gives way, highest nonce first (`pipeline/src/room.rs`). The leader and the gateways share that rule. A gateway's evicted call is recalled, and refused once the leader has dropped it, so the refusal is certain.

Two simpler rules were rejected by reasoning. Letting a sender hold no more than is free fails at about 400 wallets. Evicting by bytes held alone lets fresh wallets with large transactions push out a bank's payments, so a claim includes the room that its largest transaction must leave.

**Tests.** Both in `pipeline/tests/pipeline/room.rs` failed before the fix. The script and its control exit 0.

**Cost.** A gateway's message has one more list. The last 4 MiB of each room are kept for the exchange. Holders are counted only while room is short, four times a second; otherwise a payment pays one comparison.
A payment whose call has timed out is no longer applied later, unless it was about to run.
