# A confirmed removal is in no head

- **Found by** the tester of leads.
- **Showed:** The cluster was lost as `remove-client` returned, and the restored one took the key.
- **Cause:** Heads were written after the command had ended, and at once only by the leader.
- **Fix:** Restricting commands wait for the heads, and fail after 20 s. Other members write them in turn. The first try took the members from a decoded state, which has none. The script's mode `outage` demands exit 0 with a warning, so it can no longer tell: the test has that case.
- **Test:** `operator/going_back/`: `an_order_is_not_confirmed_…`.
- **Cost:** Those commands take one head's write longer, and exit 1 while an archive is away.
