# P: four leads about buckets and the operator's pod

Status: fixed, but for the last

**Found by** the testers of outside services and of the public interface.

| What | Now | Test |
|---|---|---|
| `AWS_CA_BUNDLE` was ignored, and with no system certificates even plain HTTP failed | The bundle takes their place, and plain HTTP loads none | `variables_that_are_missing_or_mistyped_are_refused_by_name` checks the settings |
| A bucket with Object Lock refuses a put with no checksum | Puts carry one once a bucket asks. Some servers refuse that header, so it is not sent at first | `a_bucket_with_object_lock_gets_checksums`, against a mock of Amazon's refusal |
| The operator's pod had no writable `/tmp`, which `verify` of a bucket needs | It has one | None. No Kubernetes was run |
| Each run of `backup --follow` lists the checkpoints' objects twice | Unchanged: it costs only time | |

**Cost.** None.
