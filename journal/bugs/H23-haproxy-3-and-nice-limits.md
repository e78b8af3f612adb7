# H23: HAProxy 3 left a large request unanswered, HAProxy ran as root, and a partial nice limit turned priorities over

Status: fixed

**Found by** the tester of outside assumptions.

**HAProxy 3.** When a node died under a request too large to try again, 3.0 and 3.4 closed the client's connection, where 2.6 sends the 502 that says not to sign again. Version 3 stays silent whenever the *server's* connection was a reused one, and 2.6 only if the client's was.
Never reusing the inner connections would cost a connection for each payment. So only requests of over 48 KB go through a backend that opens its own. A batch of that size which also has a filter's poll still goes the polls' way, and may get no answer, which the manual allows.
With 3.4.0, built from source, a request of 90 KB got a closed connection before, and the 502 after. The 17 tests of HAProxy in `faults.test.mjs` pass on 2.6.12 and 3.4.0. CI has only Debian's 2.6.

**Root.** `uid` makes a start fail for any other user, and the file has no test of the user's id. So it goes by `USER` and `HOME`. Seen on both versions: started as root, it serves as 65534. There is no `chroot`, since no empty folder exists on every system.

**The nice limit.** Linux refuses a value past `RLIMIT_NICE`, and does not round it. With a limit of -5, only the API's threads were raised. Each thread now takes the best value that it is granted. `no_limit_turns_the_priorities_over` checks that against a model of the limit; no real limit could be raised here.
