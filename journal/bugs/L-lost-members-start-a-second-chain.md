# After `resume --promote`, the lost members could start a second chain
Status: fixed, unless they can reach no node of the new cluster

**Found by** reasoning, when the command was written. A lost member is dismissed by the members that it knew. If all were lost, it knew none of the new ones.

**Fix.** Members ask their replicas (`node/src/canvass.rs`). One that now shows a member's certificate is believed. If it has caught up, it dismisses the asker. If it is starting too, its later commit holds the cold start back, as a stranger's does.
A node that is still a replica only says where its members are, and two of those must agree. Followers go on asking, one replica a second, so a second chain that did start ends when the network heals.

| Also considered | Why not |
|---|---|
| The new members dial the lost addresses | A cold start listens for 0.4 s, so they would have to dial dead machines several times a second for ever |
| A cold start waits for every replica | Any replica could then keep the cluster down |
| Believe a replica's word | Its keys could then dismiss every member |

**What went wrong.** The first tests found the lost already dismissed, since the command marks folders on its own machine. With the folders moved away, the fix failed: a node applies nothing before it has a leader,
and its store had last been saved before any replica was added. So the list now has a file of its own.

**The first fix let the second chain end the first.** The checker of the promises had the lost members remove the promoted replicas, which seemed dead. A stale replica then named the lost to the true members, who believed them, and all stopped.
Now a node asks nobody whom it has removed, believes only a log that is ahead of its own, and dismisses only a node that was once its fellow member.
With the true members restarted, and not paused, the test found the same by an older path: they greet the founders in their configuration, who dismissed them. So a node that never was a member is not dismissed if it shows a later term.

**Tests.** `a_second_chain_that_has_removed_the_promoted_replicas_does_not_dismiss_them`, and the three before it in `crates/cli/tests/replicas/disaster.rs`. Those three failed while the members had no list to ask, one of them also for a wrong assertion.

**What remains.** Lost members that reach none of the new cluster's members see just what they would after a power cut with those replicas down. No node can tell the two apart.
