# P: HAProxy crashed when `-sf` replaced it, with the shipped file
Status: fixed

**Found by** the third clients tester. The old process ended with signal 11, and 40 of 40 waiting payments lost their connections. systemd's reload was not affected.

**Cause.** A new process that cannot bind an address asks the old one to pause, and the abstract socket of [the second pass](../second-tries.md) cannot be paused. The old one then stops, and 2.6.12 crashes as it does.

**Fix.** The second pass is on a loopback port, with `noreuseport` so that no other HAProxy shares it in silence.

| Rejected | Why |
|---|---|
| `master-worker` | Built first. It hid the crash, but the tester of the fixes showed that a reload which fails still ended the running balancer |
| A socket with a path | It needs a folder that not every installation has, and a second HAProxy would take it over in silence |

**Tests**, seen to fail first: "a payment that waits in it outlasts a reload" and "it serves on after a reload that cannot bind an address" in `tests/clients/haproxy.test.mjs`.

**The old process after a reload** was tried under load: 24 reloads, three beside a node's death and one beside a freeze. Of 15,500 payments none was wrongly refused, and a filter gave each once.
It runs no health checks, so its requests waited out the 15 s freeze. The manual says so.

**Cost.** Port 8544 on loopback. A reload by `-sf` refuses connections for a moment.
