# Telling a node that a request is a second try

A balancer that sends a request again makes two calls of what the client takes for one. The second node's refusal, or its empty poll, is then false.

| Option | Verdict |
|---|---|
| Never retry a request that may have run | Honest, but each crash fails every call in flight, and few libraries send the bytes again |
| Treat every request from a balancer as a possible second try | Overload and missing funds would always be "outcome unknown" |
| Have HAProxy set a header on a retry | 2.6 resends the buffer as it was. Only `http-send-name-header` is written afresh, and a node's name does not say which try it is |
| **Two passes through HAProxy** | The outer one has two servers, `first` and `again`, that lead to one inner socket. A rule picks the first, a redispatch can only pick the other, and the name is the header |

Only the last was built; the others were reasoned. It has a second gain. `on-marked-down shutdown-sessions` ends a request rather than retry it, but ending it in the inner pass is a failure that the outer one retries.

At first `balance first` chose between the two, which allowed one retry, since a third try was named `first` again. That was too few when nodes died together. A third pass that retried by itself worked,
and gave way to a tester's simpler idea: `first` has no weight. The inner pass retries only what has not run.
