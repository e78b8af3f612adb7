# Telling a node that a request is a second try

A balancer that sends a request again makes two calls of what the client takes for one. The second node's refusal, or its empty poll, is then false.

| Option | Verdict |
|---|---|
| Never retry a request that may have run | Honest, but each crash fails every call in flight, and few libraries send the bytes again |
| Treat every request from a balancer as a possible second try | Overload and missing funds would always be "outcome unknown" |
| Have HAProxy set a header on a retry | 2.6 resends the buffer as it was. Only `http-send-name-header` is written afresh, and a node's name does not say which try it is |
| **Two passes through HAProxy** | The outer one has two servers, `first` and `again`, that lead to one inner socket. `balance first` and a redispatch choose between them, and the name is the header |

Only the last was built; the others were reasoned. It has a second gain. `on-marked-down shutdown-sessions` ends a request rather than retry it, but ending it in the inner pass is a failure that the outer one retries.

The outer pass retries once, since a third try would be named `first` again. That was too few when four nodes died together, so `again` leads through a middle pass that retries by itself.
The inner pass retries only what has not run.
