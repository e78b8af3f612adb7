# `resume` takes a firewall's rejection for a stopped machine
Status: fixed for a majority, open for a minority beside a stand-in

**Found by** the reader of the promises, a model, as a caveat of the manual. Behind a firewall that rejects connections, all members went on while `resume --promote` started a second chain, with no word from the operator that they were off.

**Cause.** A refused connection counted as proof that no node ran there.

**Fix.** Named members that do not answer need `--lost-are-stopped` whenever they are a majority. And no order is given, even with it, while any node hears one of them.

**Still open.** A rejected minority can go on only with the original of a node that also runs on this side, on a second machine. Any restarted node may be such a stand-in, so the only fix is to demand the flag for every member that does not answer. That was not done, since it would break every `resume --lost` that follows the manual of 0.5.0.

**Tests.** `a_majority_that_refuses_connections_is_not_taken_for_stopped`. `a_minority_behind_a_firewall_is_not_taken_for_stopped_beside_a_stand_in` is expected to fail. The flag was added to five commands of older tests, which another model checked.

**Cost.** A promotion in place of a majority always needs the flag.
