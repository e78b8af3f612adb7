# The first fix against second chains had two regressions and five holes
Status: fixed

**Found by** the tester of that fix, a model. The last row showed in a test on a machine at a load of 300.

| How it showed | Cause | Fix |
|---|---|---|
| A restored cluster never started beside an old replica. A replica with an old disk or version kept sound members down | A dialler took any failed handshake for a sign that it was itself behind | Only the revocation of its own certificate counts. The rest is silence, which needs the operator's word if no replica answers |
| Plain `resume` started snapshots without the promoted members | Any word settled a silence | The word counts only if the log has every member that it names |
| A cold start passed four volumes that were ahead | Only the candidate's doubts counted | A voter heeds its own, and raises the alarm |
| A hung archive hid one that was ahead | They were read in turn | Each is read at once |
| A forced start gave up a replica that refused the members' keys | No report could name it | A member that is being refused does not answer the command's question |
| A forced start came before an unknown replica's first call | A race | Nor does one in its first 2 s |

**Tests.** `replicas::second_chains`, and `a_node_that_has_seen_a_later_entry_elsewhere_votes_in_no_cold_start`. The hung archive has only the tester's script.

**Cost.** A forged refusal now holds up a forced start too, until its sender is shut out. A replica that no disk and no folder knows is still missed if it is [slow to call](L31-unknown-replica-is-slow-to-call.md).
