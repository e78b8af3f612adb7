# H: HAProxy closed the WebSockets of nodes that were only behind, or briefly leaderless
Status: fixed

**Found by** following a tester's lead. Five nodes on six busy cores were offered 60,000 payments a second. Followers were over 250 entries behind for up to 3 s, two at a time; the leader always passed `/health`.
And 4 s without a leader closed every socket, after which [ethers and web3.js heard nothing more](H-websocket-listeners-go-quiet.md). 0.3.0's configuration closed none.

**Cause.** [H17's fix](H17-balancer-waits-on-a-dead-node.md) ends the sessions of any node that fails three checks, and the check did not tell a dead node from one that answers.

**Fix.** HAProxy asks for `/health?drain`. A node whose problem may pass answers 404, at which HAProxy only sends it nothing new. HAProxy does that at the first such answer, so the node itself waits 1 s.
After 10 s it answers 503 as before. A second backend for WebSockets was rejected: every node would be listed twice.

**Tests.** "HAProxy spares the WebSockets…" in `tests/clients/faults.test.mjs`, seen to fail first, and `server::a_balancer_is_told_to_wait_out_a_problem_…` in `crates/rpc/tests/api`.

**Cost.** A call that a cut-off node had already forwarded waits its 10 s and gets error 4, where HAProxy used to move it after 1.5 s.
