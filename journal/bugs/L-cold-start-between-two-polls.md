# A cold start slipped in between a copying node's polls
Status: fixed

**Found by** the story `old_founders_wait_for_later_members_that_are_copying_their_stores`, once it ran the real start-up. It needs a majority of old disks, which is past what is promised.

**Cause.** Old founders learn of a later member only by its polls. One that is still copying polled when a link came up, and then every 500 ms. A cold start listens for 370 ms.
The simulation's own start had taken no time, so the first poll always reached a core. A real one searches for donors first, and that poll reaches a stand-in, which forgets it.

**Fix.** A stand-in polls every 100 ms, so every cold start hears one.

**Cost.** Ten small messages a second to each peer, while a node opens its data.
