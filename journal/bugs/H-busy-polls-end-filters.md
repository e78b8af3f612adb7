# Too many polls ended shared filters, and a half-cut keeper blocked its own
Status: fixed

**Found by** the tester of [shared filters](../shared-filters.md), before any release.

| Seen | Cause | Fix |
|---|---|---|
| With no fault, 16 clients that each polled 1,000 filters at once lost some | Orders piled up at their keepers and were repeated, and each slow poll added a hold each second. A poll's last word came late or never, and 5 s of silence ends a filter | A node has 64 first orders and 64 later ones under way, and clients take turns. A keeper asks the polled node before it ends a filter, so holds are gone. The last word is repeated |
| A keeper that reached only the leader made each poll there fail after 5 s | It said so after 2 s, and its caller asked it afresh after 1 s | It says so at once, and a caller goes on to the next keeper either way |
| A replica never got past four dead keepers | It forgot the first one's silence while it waited for the others | Each keeper is tried once before any is tried again, and before the poll gives up |

**Tests.** `a_poll_whose_last_word_is_held_up_ends_no_filter_while_its_node_answers` and `a_filter_ends_if_a_node_is_cut_off_while_it_has_changes_to_write` were written with the fix, and not run without it. The tester's two scripts failed before, and pass. `a_keeper_that_reaches_only_the_polled_node_is_passed_over` came after its fix too. `a_replica_gets_past_any_minority_of_keepers_that_it_cannot_reach` was seen to fail first.

**Cost.** Past a node's rate, polls get -32005 after 3 s. On a crowded machine five debug nodes served about 1,200 a second, most with changes.
