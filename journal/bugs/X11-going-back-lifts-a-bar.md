# Going back lets a barred sender pay

- **Found by** the tester of leads, from the known issues.
- **Showed:** A restore or a forced start undid later `disallow` orders.
- **Cause:** The allowlist is state, and decrees had no system calls.
- **Fix:** From version 6 the cluster's state has the last 4,096 rights that were taken. Putting decrees back marks the later ones as owed. The leader takes them again, and nodes serve nobody until that is in blocks. A restore adds those in the log, and refuses if any may be missing.
- **Test:** `operator/going_back/`: both `restrictions_outlast_…`; `later_bars_are_given_again`.
- **Cost:** One more atomic load for each request. Up to about 100 KB of saved state.
- **The first fix was wrong:** a tester of it found that an `allow` in the log cancelled a later `disallow` in the head. The log's calls are now added up by themselves. Test: `an_earlier_allow_does_not_cancel_a_later_bar`.
