# A recovering node told a client with a sound key that its access had ended
Status: fixed

**Found by** the fault run of every kind, in CI. One payment got error 4100 from a new member, about a second after its first leader.

**Cause.** A new node begins with an open access, and so takes any key for the anonymous client. That client ends when the node learns that the cluster is closed. A request that had been admitted just before was then refused as if its own key had ended. The run's record does not show those steps, but the test gives its error by them.

**Fix.** If a request was admitted during recovery and its client has ended, it gets -32002, so it is sent elsewhere.

**Test.** `a_sound_key_that_a_recovering_node_took_for_anonymous_is_not_told_that_it_has_ended`.

**Cost.** None for a call that is allowed.
