# X10: requests with no key took a closed cluster's memory
Status: fixed

**Found by** the access tester. Beside 66 unfinished bodies of `GET /health`, none of a batch's 500 payments was made.

**Cause.** Health checks and preflights ran as a client with the whole budget, and their bodies were kept.

**Fix.** A body is kept only for a client that has been admitted.
The first try reused the path of a refused caller, which reports a dropped body as a lack of memory. Every health check failed, and the existing tests caught it.

**Test**, seen to fail first: `bodies_with_no_key_take_no_memory`.

**Cost.** None.
