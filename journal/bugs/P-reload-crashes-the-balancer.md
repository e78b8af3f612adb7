# P: HAProxy crashed when `-sf` replaced it, with the shipped file
Status: fixed

**Found by** the third clients tester. The old process ended with signal 11, and 40 of 40 waiting payments lost their connections. systemd's reload was not affected.

**Cause.** A fault of HAProxy 2.6.12's own, which was not traced. It needs the abstract socket of [the second pass](../second-tries.md).

**Fix.** The file sets `master-worker`, the mode that systemd already uses. A socket with a path also works, but needs a folder that not every installation has, and a second HAProxy would take it over in silence.

**Test**, seen to fail first: "a payment that waits in it outlasts a reload" in `tests/clients/haproxy.test.mjs`. The tester's script exits 0.

**Cost.** One more process.
