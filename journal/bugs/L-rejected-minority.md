# `resume` takes a firewall's rejection for a stopped machine
Status: fixed

**Found by** the reader of the promises, a model, as a caveat of the manual. Behind a firewall that rejects connections, members went on while `resume` started a second chain, with no word from the operator that they were off.

**Cause.** A refused connection counted as proof that no node ran there.

**Fix.** A refusal needs `--lost-are-stopped` unless no majority can be running out of reach. Any member may be there, but for one that answers and has caught up since its machine booted, which its note `settled` shows. On the command's own machine, the kernel shows whether anything listens. And no order is given, even with that word, while any node hears one of them.

| Tried or weighed | Why not |
|---|---|
| Demand the word only for a majority | That was the first fix. A rejected minority can go on with the original of a node that also runs on this side |
| Count the emptied nodes as such stand-ins | A snapshot of a whole volume looks like any reboot |
| Demand the word for every refusal | It breaks every `resume --lost` that follows the manual of 0.5.0 |

**Tests.** `a_majority_that_refuses_connections_is_not_taken_for_stopped` and `a_minority_behind_a_firewall_is_not_taken_for_stopped_beside_a_stand_in`, and for other machines `a_node_that_has_not_served_since_its_machine_booted_…`. The flag was added to five commands of older tests, which another model checked.

**Cost.** After a power cut, `resume --lost` needs the flag even if only a node's process is down. 0.5.0 did not. A second copy of a *running* machine, memory and all, still passes for the original.
