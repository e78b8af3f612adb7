# X10: one client's resent old payments delayed others' repeats
Status: fixed

**Found by** the stress tester, as a lead. Three times, other clients' repeats took 2 s.

**Cause.** All searches for a resent transaction's original waited in one queue.

**Fix.** A call carries its client's id to the gateway. A client's searches wait for each other first, and may take half of the turns, of which there are twice as many as before. A replica counts as one client.

**Test.** `one_clients_queue_of_searches_holds_up_no_other`, which came with the queue. No script shows it.

**Cost.** Eight bytes for each call. One replica's clients still share a queue.
No test shows that, nor that clients share a folder's 16 requests. Neither queue is told whose request it has, so a test could not name two clients.
