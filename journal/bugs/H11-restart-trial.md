# H11: `restart`'s trial passed what then ended the node
Status: fixed

Found by the tester of the known issues. The node ended or never served after a restart with: the peer port on the old public port, two
listeners on one port, another cluster's keys, a moved or loopback peer port, or root in a folder given to a user. A program with one changed byte
passed too, and the node ended with SIGSEGV.

**Cause.** The trial bound one address at a time, and knew nothing of the running node but its ports. Of the program it checked only the length.

**Fix.** The running node tells its successor its id, its cluster's certificate and its peer address. The trial refuses another id or cluster,
listeners that overlap, a changed peer address at which `cluster.members` does not arrive, and root in a user's folder. A restarted node frees the
public port that it leaves before it opens the others, so that case now works.

A new program must be byte for byte the running one, or the one that gives the command. A restart after damage therefore no longer takes up a program that
no operator has asked for. A digest inside the program was rejected: `cargo install` has no step after the link, and each linker computes its build id in
its own way. A deeper trial would still miss a byte in code that runs later, and that may give wrong answers.

**Tests.** `settings_that_would_take_a_node_out_are_refused` and `a_program_with_one_changed_byte_is_refused` in `operator/restarts.rs` failed on 0.3.0. 
Both scripts and their controls exit 0, and so do the 26 settings of `all`.

**Cost.** A node behind a port mapping changes its peer port by a full restart. An upgrade is given with the new program, or with `--any-program`.
