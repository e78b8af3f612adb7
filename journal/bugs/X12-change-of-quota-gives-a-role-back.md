# A change of quota gives a role back

- **Found by** the access tester.
- **Showed:** Of two `change-client` at once, one was lost in 25 of 30 rounds.
- **Cause:** The command read the client's terms, and ordered them whole.
- **Fix:** From version 6 it orders only what was given, as `AmendClient`.
- **Test:** `a_change_of_quota_orders_no_roles`.
- **Left:** Before `finalize-upgrade` the race stays, since 0.5.0 cannot read that order.
