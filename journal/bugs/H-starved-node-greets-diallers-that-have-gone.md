# A starved node makes handshakes with diallers that have gone

On two cores of a crowded machine, `five_that_an_earlier_release_let_grow_to_eleven_…` failed: twelve nodes elected nobody in 90 s.

Six nodes' logs show every dial to the other six ending either after the handshake's 2 s, or in a connection that timed out. On loopback the second means that the listener's queue of 128 was full.
Far fewer threads than that were dialling, so most of the queue had given up already. The accepting thread still made a key exchange and a signature for each, at an ordinary priority, while the diallers are urgent.
By reasoning, once the queue takes over 2 s every live dialler is reached too late, and dials again.

The node now passes over any connection whose dialler has closed it. Test, seen to fail first: `diallers_that_gave_up_in_the_queue_get_no_handshake`. The process test is unchanged.

**That this was the whole cause is not shown.** The old code passed on one core, in 34 s, and on one core beside a busy loop at nice -10, in 138 s, where no queue was seen over 20.

Not chosen: making the accepting thread urgent. Anybody who reaches the port could then take a core at that priority.
