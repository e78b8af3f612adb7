# A listener's new events overtook its past ones
Status: fixed

**Found by** the clients tester, once, with `getPastEvents` beside a listener of web3.js. That run was not repeated, so the cause is by reading, and was then shown with the same calls.

**Cause.** With two equal queries under way, the subscription joined the first, and began when that was answered. The listener's own query was the second.

**Fix.** It waits for every query that may be its own. It still goes on from the first, since [the node cannot tell them apart](W-unrelated-query-takes-a-subscriptions-past.md).

**Test**, seen to fail first: `a_subscription_is_silent_until_each_query_that_may_be_its_own_is_answered`.

**Cost.** None.
