# A clean stop of the whole cluster ended filters that were being polled
Status: fixed

**Found by** the tester of clients' records. Three stops ended one to four of 100 busy filters. Their clients got `filter not found`.

**Cause.** A slow node knew what had become of a poll's reply, but the others had stopped, so its last word reached no majority. After the start nobody knew, and that ends a filter.
By reading, a node also gave that word up when a keeper answered that it was stopping.

**Fix.** A last word is owed until a keeper takes it. What is owed goes into the file that the node leaves, and its next run gives it. Meanwhile it tells a keeper that inquires that the poll is open.
A copy of that file does no harm, since any order may be given twice.

**Test**, seen to fail first: `a_poll_whose_last_word_reaches_nobody_before_a_stop_gives_it_after_the_start`.

**What is left.** The filter still ends if it is polled for 5 s while the others serve and that node has yet to start.
A keeper cannot tell that node from one that has crashed, and to wait longer would stall the filters of every crashed node. Test, expected to fail: `a_filter_waits_for_a_node_that_has_stopped_with_a_polls_last_word`.

**Cost.** None.
