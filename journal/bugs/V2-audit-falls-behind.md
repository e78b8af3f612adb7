# V2: the audit fell behind, and waited for a node of another history

**Seen as.** The audit fell behind in a burst, and took ten minutes to repay 20 s of one follower's absence. After a forced start it stood still while a lost member ran, reached the followers, and never reached the leader.

**Cause.** Each follower decided for itself whose turn a block was, from who had lately spoken to it. The lost member spoke, so it kept its turns, and could take none. A missed turn was a whole block on cold state, at low priority.

**Fix.** The turns are gone: see [the split check](../split-check.md). Only the leader assigns, a vote names its block by hash, and a share that has not passed in time goes to another follower, whatever its holder says.
A follower that is away forwards nothing, so it gets no new shares, and owes none when it returns.

**Rejected.** Ignoring reports from another history would have cured the standstill, but neither the cost nor the debt.

**Checked.** The script that showed the standstill leaves no block unchecked, with the lost member cut off from the leader, linked to it, never stopped, or on a full disk.
`crates/check/tests/schedule.rs` has the stories, and 50 seeds of crashes, lost messages and changes of leader.
At 3,000 `checkout` a second on an overloaded machine, the old audit was 3,335 blocks behind after 14 s, and the new one 30.
