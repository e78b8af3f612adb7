# A filter's node keeps only its cursor

Until 0.4.0 [the node that made a filter](load-balancer.md#filters) searched for it too, and the others passed its answer on. That gave three bugs: its old head spoke for healthy nodes, its pages overflowed the link,
and its cursor moved before the client had anything. Each had a patch of its own, and none was built. Moving the search removed all three.

| Step | The polled node | The keeper |
|---|---|---|
| Look | Catches up, asks for the filter, and ends it if [its block has been given up](bugs/W-filter-skips-blocks-after-a-forced-start.md) | Gives its terms, its place, and the head of the node that last moved it |
| Take | Has searched its own chain | Moves the place, unless another poll was first |
| Hold | Each second, until the reply has [its fate](acknowledged-replies.md) | Ends the filter after 5 s of silence |
| Settle | Says whether it arrived, or nothing if it cannot tell | Moves the place back if not |

Nothing is locked during the search, so a node that dies before it takes anything costs the filter nothing. Every order may be given twice, so it is simply repeated until it is answered, by [whichever member keeps the filter by then](shared-filters.md).
