# One read-only volume keeps the cluster down after a power cut
Status: fixed

**Found by** the tester who records clients' requests, a model. One node came back with its volume read-only, or with every sync failing. The other four waited for it without end.

**Cause.** A node that cannot open its log voted as an emptied disk only if the fault was "full" or "unreadable". One that failed before its start began did not vote at all.

**Fix.** Every fault that may pass now counts. A node whose folder cannot be opened, unpacked or synced votes by its record after 10 s. A volume that is only not mounted is still waited for.

**Tests.** `a_node_whose_volume_is_read_only_does_not_hold_up_a_cold_start` and `a_node_that_can_never_sync_its_folder_does_not_hold_up_a_cold_start`. **Cost:** none.

A disk that hangs gives no error, and [is still waited for](H27-hung-disk-has-no-alarm.md).
