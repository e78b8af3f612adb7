# H30: the shipped balancer lost nodes whose addresses changed
Status: fixed

**Found by** the tester of outside systems. After one rollout of pods, HAProxy answered 503 in front of a healthy cluster.

**Cause.** With no `resolvers`, HAProxy looks a name up only when it starts.

**Fix.** The file has `resolvers`, and starts even if a name is missing. It keeps the last addresses while DNS does not answer.

**Test.** "it follows a node's name to a new address", in `tests/clients/haproxy.test.mjs`, which failed with the old file.

**Cost.** HAProxy's own resolver reads neither `/etc/hosts` nor search domains. So a name must be whole, and in DNS, or its node is dropped 30 s after the start.
A longer time would only have put that off to a worse moment. Addresses work as before.

**Open: the file needs `/etc/resolv.conf`.** The tester of this fix found that HAProxy does not start without one, even for a list of addresses, and says so. The file and the manual name the line to delete.
No configuration of HAProxy 2.6 was found that mends it:

| Tried | Result |
|---|---|
| `.if` | It cannot test for a file |
| A fixed `nameserver` beside that line | The missing file is still fatal |
| HAProxy's built-in `resolvers default` | With no file that section does not exist, so it does not start either. With one, its node was dropped about 30 s after DNS fell silent. The shipped file still served after 49 s |
| Resolvers only on request (reasoned) | An operator who lists names, and does not ask, has this page's first bug again |

**Test**, expected to fail: "HAProxy takes the shipped file on a machine with no resolv.conf". It hides `/etc` in a mount namespace of its own.
