# H30: a replica passes `/health`, and fails its clients

**Open.** No fix has been tried for these three cases, which were found in 0.5.0.

| Case | Found by | Cause | Test |
|---|---|---|---|
| A replica refuses payments for half a second when `remove-node` removes its source | The tester who wrote the recorder | `check_fit_for` heeds `is_restarting`, and not `is_being_removed` | `a_member_that_is_being_removed_is_no_source`, in `crates/cli/tests/known_bugs/replicas.rs`. It is expected to fail |
| A replica stays on a source with a slow link, falls 30 s behind, and refuses every payment | The same tester | `check_fit_for` knows a lag in blocks, and not lateness. `is_late` compares the replica only with its source | None. It needs a source that is late and still hears its leader, which a busy machine does not keep up |
| While one client has 80,000 payments waiting at a replica, most of another's are refused | The stress tester | The source's `CALLS_MAX` refuses whoever comes next, before the gateway's fair rule applies | None. It needs 65,536 calls to arrive before the first ones time out |
