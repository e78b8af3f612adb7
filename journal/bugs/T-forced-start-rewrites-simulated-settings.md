# In the simulation, a forced start rewrote the settings of added nodes
Status: fixed

**Found by** seed 17 of `stand_ins_for_disks_that_have_a_log_lose_nothing`, which did not settle. A rebase then changed the random stream, and hid it.
Four founders had disks from before five nodes were added. Those five had logs that were damaged in different places, all before the additions.
Each told the operator to start the other four, which were running.

**Cause.** The simulation was wrong. When no readable log names the added nodes, only their settings do. A real node always calls those (`Peers::known`), and whoever is called learns the caller's address.
`add-node` writes every listed node into the settings, so of any two members the later knows the earlier. The model differed in two ways.

1. A starting node stopped calling the members in its settings once it had seen a log's list. The storms on bad volumes had since put that right.
2. Its settings were worked out at each start from the checkers' history. A forced start cuts that history, and so left the added nodes with the founders' list.

| Seed 17, with the model changed only after the storm | Result |
|---|---|
| No change | Does not settle |
| Nodes always call the members in their settings | Does not settle |
| Settings outlast the forced start | Does not settle |
| Both | Settles, with all nine members |

**A wrong guess.** The first difference looked like the whole cause, and the seed passes if that alone is put right from time 0. But that only draws another storm.

**Fix.** The history keeps the first list that named each node, and a forced start leaves that alone. No checker, limit or seed changed, nor any of the product's code.

**Test.** `added_nodes_hear_each_other_though_their_additions_are_given_up` failed before the fix, with the same wait.
`added_nodes_repair_each_other_beside_old_founders` has the seed's shape. It passed before too, since the history now keeps whatever the members' sound copies lead up to.

**Not covered.** No cluster of real processes ran this. By the code, real nodes would wait in the same way if neither of two added nodes had the other in `cluster.members`, as after an edit by hand.
