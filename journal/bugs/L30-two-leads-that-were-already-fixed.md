# Two leads about `resume` that no longer hold
Status: refuted

Both came from the recovery tester, a model, who read 0.5.0. The fixes of L30 had removed them.

| Lead | Now | Test |
|---|---|---|
| `--promote` counts named members that run as gone | `prepare` counts every named member that answers, and the order lists only the absent as lost | `what_a_replica_cannot_read_for_now_is_not_given_up` |
| An archive that `--lost-archive` gave up is still read | The command's question, the order and the start's own search all leave it out. A later cold start does read its head, but the forced term is later than any entry there | `a_promotion_that_is_refused_leaves_the_replicas_serving` |
