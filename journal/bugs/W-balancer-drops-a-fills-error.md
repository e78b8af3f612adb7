# The shipped balancer dropped a fill's error, so viem got five receipts for one payment
Status: fixed

**Found by** the tester of clients. The members had no leader for 6.5 s, and viem, with no retries, sent five equal payments through HAProxy. In five of six outages it had more receipts than payments.

**Cause.** A fill waited 5 s, and was handed back with HTTP 503 and error 3. HAProxy dropped that to try another node. By then all were drained, so it gave its own error, or the next node waited until viem's 10 s had ended. After any error but code 3, viem prepares the payments by itself.

**Fix**, in `haproxy.cfg`. A request of fills alone has its own backend, which waits 9 s, and whose errors are JSON with code 3. That also covers a cluster that is stopped. The tester's script then had no such outage in three.
A batch with other calls keeps the old error, since code 3 would call a payment refused, or a call reverted.

Handing a fill back only if it failed at once was rejected by reasoning. A node that is cut off would then fail payments that the others can make.

**Test**, seen to fail first: "a request of fills alone that no node answers gets error 3, and no other request does", in `tests/clients/haproxy.test.mjs`.

**Left.** A second try has 9 s of its own, so the two may outlast viem's 10 s.

**Cost.** HAProxy searches each request's body for one more word.
