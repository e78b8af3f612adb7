# H9: a stalled reader of a node's log hung the node
Status: fixed

Found by the tester of guards. With its standard error a pipe that nobody read, a follower stopped applying and still passed `/health`. Later a
link's thread blocked with consensus locked, and `forewarn status` never ended, nor any command that begins with a survey.

**Cause.** Each thread wrote its own lines, some under locks. And a node sent keepalives for as long as an operator's request was stuck.

**Fix.** A node's lines go through a queue of 4 MiB to a thread of their own. Past that they are dropped, and counted in a later line. A panic's
message and the last error take the same way, and an exit or a restart waits at most 2 s for the queue. `tracing-appender` was considered: its
guard prints to standard output when it gives up, which may be the same pipe.

A node answers that it is hung after 5 s for a status, and 60 s for other requests. A scan and the admission of a member take as long as they need.

**Test.** `operator/logs.rs` failed on 0.3.0, where the node never served. `a_node_that_is_stuck_does_not_keep_its_operator_waiting`, in the `admin` crate,
failed without the deadline. `stalled-log-reader-hangs-node` and its control exit 0.

**Cost.** A node that is killed may lose its last few lines.
