# W: `cast` was told "did not take the transaction; try another" of a payment that was made
Status: fixed

**Found by** the clients tester, who killed all nodes under `cast send` over WebSockets: five such payments in four rounds.

**Cause.** alloy connects again by itself, and repeats the calls that were in flight. A recovering node took the socket and refused the repeat. That was true of the call, but the caller knew of only one, and the advice made it pay twice.
Only HAProxy [marks its repeats](../second-tries.md).

**Fix.** A recovering node answers the handshake with 503, so alloy goes on trying until a node can answer.

No node can recognise an unmarked repeat without the chain, and a node that is overloaded or cut off refuses one too. So each refusal that is not final now says that an earlier copy may be applied, and not to sign again.
Error 4 for all of them was rejected: viem would wait for the receipt of each payment that was refused for load.

**Tests**, seen to fail first: `websocket::a_recovering_node_takes_no_websocket_…` and `submit::each_verdict_has_its_code_wording_and_data` in `crates/rpc/tests/api`.

**Checked again** by a model that did not write this fix. The tester's script can no longer tell: it knew that a payment had been in flight at a kill only when `cast` failed for it. A new script keeps its load and kills,
delays replies by 0.1 s, and reads from the chain which payments were made before a kill and reported after it. It fails on any JSON-RPC error but 4 for a payment that is made, whatever the advice, and on a success
for one that is not made exactly once. On 0.3.0, 9 of 9 such payments were refused. Now `cast` succeeded for 14 of 14, and none of 533 runs was misreported. Over HTTP none was either.

**web3.py and viem's `fallback`** repeat sends too. By their sources, the first does so after an HTTP error or a timeout, and the second after any error but the sync call's error 4. Each shows the last answer.
For a payment that is made that is a success, error 4, or a refusal which says not to sign again. A copy that lies at a paused node may also outlive `insufficient funds`, so the manual says to keep the nonce of an invalid payment.

**Cost.** A WebSocket cannot be opened to a recovering node, even to ask for its status. Refusals are about 90 bytes longer.
