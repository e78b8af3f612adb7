# H29: a waiting request took three times what it counted for
Status: fixed

**Found by** the stress tester. Polls for receipts made a budget of 320 MiB about 900.

**Cause.** A call counted for 1 KiB. The futures of its request and of its receipt counted for nothing. A connection's queue of turns also kept its largest size until it was empty.

**Fix.** Each future is charged by its own size, on a WebSocket and in a pipeline. The queue shrinks at a quarter full, and so does a sender's window on the leader. Those two have no test.

**Test.** `a_waiting_poll_for_a_receipt_counts_for_its_futures`.

**Cost.** One more hold for each WebSocket message, payments included. Fewer single calls can wait at once.
