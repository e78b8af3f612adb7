# X8: silent connections aborted a node that had a thread limit
Status: fixed

Found by the guards' tester. 300 silent connections to each of the peer and operator ports aborted a node that could have 512 threads.

**Cause.** Each connection got a thread before it had shown a certificate, and a thread that could not be started was a panic.

**Fix.** The accepting thread runs all handshakes itself, without blocking, and only a proven connection gets a thread. If none can be started, the connection is
closed. Handshakes take at most a sixteenth of the open files. Dropping the connection alone would not have done: at the limit, the store's next thread fails too.

**Test.** `connections_without_a_certificate_get_no_thread`, in `crates/cli/tests/members.rs`, found 296 threads for 89 without the fix. The script and its control exit 0.

**Cost.** A node's incoming handshakes share one core.
