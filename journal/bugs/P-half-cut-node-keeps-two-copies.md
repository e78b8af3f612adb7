# A follower that reached only the leader made filters that its own crash ended
Status: fixed

**Found by** the tester of clients' records. One follower of five lost its links to the other followers, made ten filters, and was killed 10 s later. All ten ended.

**Cause.** A new filter goes to whoever answers, here the leader alone. Mending that is for the first of its keepers that is live. That was the follower, which spreads nothing without a majority, and the leader left it to it.

**Fix.** A greeting says whether its node can spread: it serves, and a majority answers it. Others pass over one that cannot.
To refuse such a filter would not have helped one whose keeper is cut off later, and then misses a member's return.

**Test**, seen to fail first: `others_spread_a_filter_whose_maker_reaches_no_majority`.

**Cost.** None. Such a filter still has two copies for about a second.
