# X1: a removed node's keys could read the chain and stop the cluster
Status: fixed

Known from the documents, and shown by the tester of the known issues and the guards' tester. A removed node's keys read later blocks, made every member
record its own removal, forged a committed entry, stopped elections with a term of 2^62, and halted the chain with one audit message.

**Cause.** Nothing asked whether a sender had been removed. The links let in any certificate of the cluster, since a lagging node may not know its leader.

**Fix.** Once a node knows that a removal and its repeat have committed, it ends and refuses that id's calls and links, except the one for consensus. There the
core answers anything with the dismissal, and does nothing else. See [who-holds-an-id](../who-holds-an-id.md). An emptied node used to learn of its removal by
copying it, so its stand-in now asks. A message from more than 2^36 terms ahead is dropped, whoever sends it.

The stand-in first asked only when a link came up. A member that had not yet caught up did not answer then, so it asks twice a second.

The tester of this fix then ended a lagging and an emptied member, which cannot know of the removal, with one message. A dismissal now counts only when two peers have sent it,
and never through a relay, which names the sender itself. `one_peers_word_does_not_end_a_member_that_has_missed_a_removal` failed without that.

A node that was removed before it had joined was in no list of members, so its keys went on working. Its removal now commits an entry of its own, a *bar*, which changes no
majority. Adding it to a list and taking it out again was the other way, and would have made a node that is down a voter for a moment.

**Limit.** A member heeds a removed node's other messages until the removal is in its own log. It has nothing else to go by: such a member may not know its leader either.

**Tests.** `a_removed_nodes_keys_get_nothing_and_change_nothing`, `the_keys_of_a_node_that_is_removed_before_it_joins_get_nothing` and `one_message_cannot_use_up_the_terms`, in `crates/cli/tests/members.rs`, failed without the fix.
The five scripts and their controls exit 0. The simulation runs the core's rule in every storm that removes a node.

**Cost.** One look through the members and the bars for each consensus message, and a new kind of log entry.
