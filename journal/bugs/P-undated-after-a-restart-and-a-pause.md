# Old repeats got `undated` from a node that was paused just after it restarted

**Seen.** `replicas_under_faults_of_machine_disk_and_network_break_no_promise` broke `resubmission-is-safe` in 2 of 7,568 checks. It had passed in the two runs before, with the same node code. Both payments were applied once, and the answers said so.

**Cause, by the node's log.** The node learnt of the two blocks 1.5 s before it stopped to repair a flipped bit. It caught up at second 61.6, and was paused from 61.8 to 63.7. The repeats came as it woke.
So it could not rule out that they had lain there since its first 2 s. [The manual](../../docs/api.md#repeats) has both exceptions. The judge allows each, but not one after the other.

**Open.** It was not reproduced, and neither the node nor the judge is changed.
