# A recovering node told a client with a sound key that its access had ended
Status: fixed

**Found by** the fault run of every kind, in CI. One payment got error 4100 from a new member, about a second after its first leader.

**Cause.** A new node begins with an open access, and so takes any key for the anonymous client. That client ends when the node learns that the cluster is closed. A request that had been admitted just before was then refused as if its own key had ended. The run's record does not show those steps, but the test gives its error by them.

**Fix.** If a request was admitted during recovery and its client has ended, it gets -32002, so it is sent elsewhere.

**Test.** `a_sound_key_that_a_recovering_node_took_for_anonymous_is_not_told_that_it_has_ended`.

**Cost.** None for a call that is allowed.

## That fix was not whole

The tester of clients found two more ways, with a member that was down while `change-client` added a role. Reading found a third and a fourth.

| Refused with 4100, or HTTP 403 | Cause |
|---|---|
| `eth_chainId` | It waits for the recovery's end, and so no longer counted as admitted during it |
| A call that needs the new role | The node judged it by its old access |
| `/metrics`, for a new role `monitor` | The same |
| Any call that `change-client` overtook between its head and its body, at a node that serves | Its client had ended, though the new one had the role |

**Fix.** A request remembers that it was admitted during recovery, and every refusal of its roles is then -32002, or HTTP 503 for a page. An overtaken call gets -32002 if its new roles allow it. It is not run as the new client, since its method may ask the old one for further roles.

**Tests**, seen to fail first: `a_recovering_node_refuses_no_role_…`, `a_call_for_the_chains_id_that_outlasts_…` and `a_payment_that_a_change_of_roles_overtakes_…`.

**Cost.** A client that does lack the role learns so only from a node that serves.
