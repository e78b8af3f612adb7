# A cold start waited for a replica that had just become a member

`replicas_and_a_new_node_go_on_when_every_member_is_destroyed` failed once in CI. L31's fix caused it. All nodes were killed just after the last replica's promotion, and that node then logged that it waited for itself.

By reading, its list of replicas was older than its log. Silence no longer counts if the log has every listed replica as a member.

**Test:** that one, which shows the bug only by a race. **Cost:** none.
