# One read-only volume keeps the cluster down after a power cut
Status: fixed, but for a disk that hangs

**Found by** the tester who records clients' requests, a model. One node came back with its volume read-only, or with every sync failing. The other four waited for it without end.

**Cause.** A node that cannot open its log voted as an emptied disk only if the fault was "full" or "unreadable". One that failed before its start began did not vote at all.

**Fix.** Every fault that may pass now counts. A node whose folder cannot be opened, unpacked or synced votes by its record after 10 s. A volume that is only not mounted is still waited for.

**Tests.** `a_node_whose_volume_is_read_only_does_not_hold_up_a_cold_start` and `a_node_that_can_never_sync_its_folder_does_not_hold_up_a_cold_start`. **Cost:** none.

**Not done.** A disk that hangs gives no error. Only time could show it, and the first sync of a folder that was just copied takes minutes on a sound disk, on every node at once. They would all pass for emptied, with an alarm that advises a forced start. So such a node counts as down, and the manual says so. `a_node_whose_disk_hangs_in_a_cold_start_has_an_alarm` is expected to fail: after 30 s the node is `recovering`, with no alarm.
