# A cold start waited for a replica that had just become a member
Status: fixed

`replicas_and_a_new_node_go_on_when_every_member_is_destroyed` failed once in CI. L31's fix caused it. All nodes were killed just after the last replica's promotion, and that node then logged that it waited for itself.

**Cause.** Its list of replicas was older than its log.

**Fix.** The canvass leaves out of the list whatever the log has as a member, or as removed. The first fix was an exception in consensus, for a list of which *all* were members. It still let a promoted member's answer stand for the silent replicas.

**Test.** `a_replica_that_the_log_has_as_a_member_is_neither_awaited_nor_a_witness`. **Cost:** none.
