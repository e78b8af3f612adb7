# `pay` denied a payment after a gateway's JSON error
Status: fixed

**Found by** the clients tester. A gateway lost its node's reply, and answered 502 with a JSON body. `pay` said that nothing was paid, or that the payee had rejected the payment, which was made.

**Cause.** The client took any JSON object for a JSON-RPC reply, and a missing result for `null`. `pay` took any result for a receipt, and any code but 4 for a refusal.

**Fix.** A reply needs `jsonrpc`, and a result or an error. A server error other than 503 is no answer, since no node gives one. `pay` wants a receipt with its own hash, and believes only the refusals that the API lists.
`export --follow` shares the client, so it waits out such errors too.

**Test**, seen to fail first: `a_gateways_own_answer_is_no_verdict`. The stand-in's replies gained `jsonrpc`, and its receipts their hash.

**Cost.** `pay` resends for a minute after an error that it does not know. A gateway that forges a node's refusal, with its status and code, is still believed.
