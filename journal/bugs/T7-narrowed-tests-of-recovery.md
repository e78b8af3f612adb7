# T7 and T8: narrowed tests, and expected failures that proved little

Status: fixed

**Found** when the history of 0.4.0 was read for weakened tests. These are the ones about recovery, the leader's links and the floods.

| Test | What it had lost | Now |
|---|---|---|
| The only copies of blocks, unreadable on two nodes | A larger segment avoided the case in which a node stops waiting | A second test, in `last_copies.rs`, forces that case, and asserts that no receipt is lost |
| The model check's forced starts | The operator wiped the losing rival's disk | The rival is stopped and named, and returns with its disk once the rest have committed |
| The uncapped floods | A refusal within 15 s of the sending counted as a verdict | Their first condition again. They may miss it, as [they did then](T5-scenarios-eased.md) |
| Every limit on threads | 15 s of silence passed for a finished start | The node must also report a term, which it has only once its parts have started |
| The rejoin tests | Paced payments made logs with different cuts rare | `uneven.rs` cuts no two logs alike, and mends damage, bad sectors, a lost archive and an emptied node between them. Removing the pacing would have made those cuts a matter of luck again |

| Expected failure | Its fault | Now |
|---|---|---|
| A leader whose used links are jammed | An idle link was the same input as a sound one, so no probe could pass it | Real nodes, with payments through half the followers |
| Large packets reach no node | Any election counted | Only a handover for jammed links |
| A dead founder is replaced | Any failure of the command counted | Only its refusal for the founder |
| A renamed archive with damaged files | A repair that took over 5 s counted | Only every node still naming the old folder after 30 s |
| Bytes shaped like a record | It checks a claim, not the wait | Kept, since a fix would pass it. `members_that_have_not_recovered_refute_nothing` has the wait and the forced start, and the known issue names both |
| A bank's arrears | It shows 4% refused, and real runs 13-81% | Kept for that one cause. The known issue gives both figures |
