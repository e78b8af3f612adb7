# W24: a replica said `filter not found` for live filters
Status: fixed

**Found by** the stress tester. Of 3,000 filters that were polled each second through a replica, over 1,100 got that answer. Another client's fills were refused too.

**Cause.** A source drops a replica's mail past 4,000 messages a second, and says nothing. The replica took 5 s of silence for a lost filter.

**Fix.** A replica paces its filters' orders at 3,000 a second. Polls wait their turn, by client, and get -32005 after 3 s. And silence from a node that answers other calls is -32005 on any node.

A node that answers nothing still gives `filter not found`. The manual promises that, and a program that follows it would otherwise poll a dead node's filter for ever.

**Tests**, seen to fail first: `a_replicas_polls_stay_within_the_mail_that_its_source_passes_on` and `a_lost_order_ends_no_filter_whose_node_answers_others`. A first test, of 24,000 polls on real nodes, passed with the bug, and was dropped.

**Cost.** A replica serves 1,000 to 3,000 polls a second of other nodes' filters.
