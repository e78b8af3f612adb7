# The judge may blame a paused endpoint for an allowed `undated`
Status: open

**Found** by reading. It has never shown in a run.

**Cause.** The judge excuses `undated` from a node that was paused, but only the injector records pauses. With `--endpoints` there is none.

**A fix that was refused.** The recorder asks each given node for a report five times a second, and noted a pause if one kept it waiting for 0.7 s. But a node's own slowness then excuses its answers, so two fault tests with given endpoints would have been less strict.
Whoever pauses a node would have to tell the recorder.

**Test**, expected to fail: `a_node_that_keeps_a_report_waiting_for_seconds_is_recorded_as_paused`.
