# X10: after a restart one client could take every filter
Status: fixed

**Found by** the access tester. A change of the client's roles did the same.

**Cause.** The share belonged to the object for the client, which was made anew while its filters stayed.

**Fix.** The table of filters keeps the shares, by the client's id, for as long as any is used.

**Test**, seen to fail first: `a_clients_filters_count_against_it_after_a_restart`.

**Cost.** A client that holds over its half under 0.5.0 loses the excess at the upgrade.
