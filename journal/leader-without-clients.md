# The balancer spares the leader

## The problem

A payment that is sent to the leader has no hint. The leader reads for it, and a follower checks it cold. On nine machines, once the lead had moved to a node with an eighth of the clients, its API and signature checks took 5 to 10 µs of its 70 to 100 for each payment,
and it made one more disk read for each. Those checks were last for 60-85% of the wait. The shipped HAProxy file sent to every node, so that was the usual case, and the benchmark's figures were without it.

## Options

| Option | Verdict |
|---|---|
| The leader fails `/health` | Reasoned. It may be the only node that can serve, and a supervisor would take it for ill |
| It drains while others forward many payments | Reasoned. One site's balancer may have no other node left, while other sites are busy |
| The leader hands its calls to a follower for hints | Reasoned. It keeps the API's work, and adds two hops |
| **It drains from a balancer that says it has two other nodes** | Chosen. HAProxy's `http-check send-state` gives the total weight in service, so the leader returns at the next check when too few are left |

Other balancers can ask `/health?followers`, and `bench --balanced` does. WebSockets that are open on a new leader stay there.

## Evidence

`tests/clients/haproxy.test.mjs` shows on real processes that the leader gets no request among five nodes, and does get them beside one. **The gain was not measured.** The figures above are what it can save at most.
