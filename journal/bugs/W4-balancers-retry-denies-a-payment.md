# W4: through HAProxy, a payment that was applied got error 5
Status: fixed

**Found by** the clients tester.

**How it showed.** A follower died with payments on their way. HAProxy sent them to a recovering node, which said truly that it "did not take the transaction". The first try was applied.

**Cause.** A refusal is true of one call, and the client took two calls for one. Overload, a nonce gap and missing funds had the same fault.

**Fix.** HAProxy marks a second try, [by passing each request through itself twice](../second-tries.md). A node turns every refusal of a second try into error 4, but for
`nonce too low`, which holds for every copy. The text has none of the refusal's words, since libraries match on those. If no node answers the second try, HAProxy's 502 says that the outcome is not known.

**Tests**, seen to fail first: `balancer::a_second_try_is_refused_only_…` in `crates/rpc/tests/api`, and "HAProxy sends a large request again…" in `tests/clients/faults.test.mjs`. The script exits 0.

**HAProxy's own errors lacked that advice**, as the fourth clients tester found when all nodes died at once. Each that it can give after a request was sent on now has it.
Test, seen to fail first: "HAProxy says not to sign again when its only node is taken out…".

**Cost.** HAProxy parses each request twice, which was not timed. The node reads two more headers and hashes one. Operators must install the new file.
