# A source's new key ended its replicas' sessions

**Found** by the first fault run with replicas and key changes (`replicas_under_changes_of_members_and_keys_break_no_promise`): `success-means-committed` broke in 3 of 24,072 checks.
With no fault under way, a payment's only call was told `duplicate`. The payment was applied once.

**Cause.** A node with a new key calls each peer, to vouch for the connections that the old key opened. A member kept no replica's address, on purpose, so that it could never
depend on one. So the call failed, and the sessions ended with the old key. The replica sent its open calls to another source, and their credit had gone with the old session.

The test of renewals had missed it, because it pays one at a time and asks only that none is refused.

| Option | Verdict |
|---|---|
| Excuse a renewal as a failure | A planned change must not cost a success |
| Vouch inside the session | Reasoned. The call must be made with the new key, so it needs a new connection anyway |
| **Keep the address that a replica gave, and dial it for a renewal only** | Chosen. A member still copies nothing from a replica |

**Test.** `a_replicas_call_outlasts_the_members_old_key`, which fails without the fix, and the same fault run, unchanged.
