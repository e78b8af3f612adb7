# H15: a cut-off node kept every call for its whole timeout

Status: fixed

**Found by** the recorder tester.

**How it showed.** In a minority that held the old leader, nodes that knew of no leader answered each call with error 4 at its timeout, and not with error 5 after 1.5 s.

**Cause.** Any message from the leader cleared the gateway's note that consensus had given it up. The leader's last beacon travels on another connection than its resignation, and could come after it. Nothing set the note again.

**Fix.** Only consensus clears the note. While it stands, a beacon counts for 300 ms, so a leader that had only paused gets its calls at once, as before.

Letting every leader lapse after 300 ms of silence was rejected by reasoning. An executor that runs a long job in a lull sends no beacons, and stops only when a call is forwarded.

**Test.** `a_last_beacon_from_a_leader_that_is_lost_keeps_no_calls_for_long` in `pipeline/tests/pipeline/gateway.rs` failed before the fix. The script and its control exit 0.

**Cost.** None.
