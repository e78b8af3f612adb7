# A node repaired its cache or store with no alarm
Status: fixed

**Found by** the review of known issues.

**Cause.** A node that finds a wrong value restarts in place, and copies a peer's store if it must. Its alarms are in memory, so only its log showed that its machine may be faulty.

**Fix.** The run that finds it leaves a note. The next raises the warning `self-repaired`, until it has served for 15 minutes. So a fault that lasts keeps the alarm up.

**Test:** `a_node_that_has_replaced_its_wrong_store_has_an_alarm`, which failed first. A wrong cache sets the same flag, and has no test of its own for the alarm.

**Cost.** One small file in the node's folder.
