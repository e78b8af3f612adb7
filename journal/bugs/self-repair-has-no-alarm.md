# A node repairs its cache or store with no alarm
Status: open

**Cause.** A node that finds a wrong value restarts in place, and copies a peer's store if it must. Once it serves again, only its log shows that its machine may be faulty.

**Test.** `a_node_that_has_replaced_its_wrong_store_has_an_alarm` is expected to fail. It covers the store, and not the cache.
