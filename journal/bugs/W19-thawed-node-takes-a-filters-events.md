# W19: a thawed node took a filter's events
Status: fixed

**Found by** the leads tester, from [what an earlier fix left](W9-poll-loses-its-changes.md). Behind HAProxy, a node froze with over 16 polls of one filter. At the thaw one of them took ten events, and nobody read its reply.

**Cause.** A filter remembers 16 second tries, so that their first tries take nothing. What it had forgotten counted as never seen. The same held for the tries that took changes.

**Fix.** Each list keeps the latest `Forewarn-Time` of what it has dropped. All tries of a request have one time from one clock, so skew between balancers can only refuse too much.
A try that may have a forgotten second takes nothing. A second try that may have a forgotten taker ends the filter. The tester proposed to forget by age, but a freeze has no longest time.

**Tests**, seen to fail first: `a_late_try_takes_nothing_however_many_polls_were_tried_again_meanwhile` and `a_filter_ends_if_it_has_forgotten_a_try_that_may_have_lost_changes`.

**Cost.** Behind a balancer that sends `Forewarn-Request` with no `Forewarn-Time`, a second try can end a filter that has had over 16 polls.

The tester of this fix found that a second try through a node of 0.5.0 ended a sound filter, since that node passes on no time. Such a try now counts as the newest, as it did then: `a_try_that_an_older_node_passes_on_…`.
