# A forced start from an old `operator/` passed over a member that had been added since
Status: fixed

**Found by** the tester of the operator's tools, a model, as a lead, and then reproduced. Node 5 was added while two members were down. The start was forced from those two and an empty one, while node 5 was stopped. The command did not name it, and gave up 48 receipts that it held.

**Cause.** An archive's head listed the replicas, and not the members. No log that was left had the new list.

**Fix.** A head names the members, and is written again when one is added. The command asks those that no head knows as removed, as if its folder listed them. They are not put back.

**Test.** `the_members_of_all_heads_are_asked_but_for_those_that_any_knows_as_removed`, which covers only the list. A cluster test failed without the fix and passed 10 runs of 11 with it, and is left out. In the other run the emptied member refused the command for 90 s, and its reason was not kept. The test had waited for a head in only one of two archives.

**Cost.** One more head for each new member.

## Just after `add-node`

The command returned before any head named the node. `add-node`, `replace-node` and `promote-node` now wait for the heads, for a replica too. `a_node_is_not_confirmed_while_no_archive_names_it` fails on the earlier program.

**A first rule that failed:** every archive must have it, as for an order that restricts. `replace-node` then failed in a cluster with one of two archives away. A restore reads one archive, but a forced start reads all and asks the nodes that any names, so after 20 s one head will do.

**A limit.** A head that 0.5.0 wrote names no member. Nothing that survives then shows the new node, just as in a cluster with no archive, so the operator's list is all that there is. The first start of a later release writes the head again. `a_start_is_not_forced_past_a_later_member_though_the_head_names_no_members` shows it.
