# P: HAProxy does not send a request of over 60 KB to another node when its own dies
Status: open

**Found by** comparing the manual with 0.3.0's, which promised that for any request, and kept it only up to 15 KB.

**How it shows.** The client gets HTTP 502, which says that the outcome is not known and to send the same bytes again. Nothing is paid twice.

**Cause.** HAProxy can repeat only what fits in one buffer, and all its buffers have one size.

**Why it stays.** A request may have 5 MiB. With buffers of that size, each of 16,384 connections could make HAProxy keep several, which is hundreds of gigabytes. It has no larger buffer for a few requests.
Refusing large requests at the balancer would break them with no fault.

**Test**, expected to fail: "known bug: HAProxy does not send a request of over 60 KB again…" in `tests/clients/faults.test.mjs`.
