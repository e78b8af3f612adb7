# `eth_simulateV1`

Wallets preview a run of calls with it. One request may name 256 blocks of calls, so the question was what it may cost.

| Option | Verdict |
|---|---|
| Each call has the limits of an `eth_call` | One read of a quota would buy 1,000 calls. Not built |
| Charge a quota for each call | The gate would have to parse arguments. Not built |
| **All calls share one call's gas, time and memory** | It runs in the same sandbox and pool, and is one read. A payment takes the same 9 disk reads as by `eth_call` |

A call that fails for want of the shared gas must not pass for one that would fail on the chain. So if it has used seven eighths of what was left, the request fails with -38026.

That rule was first too wide. Every halt takes all its gas, so a lone call with no `gas` that met an invalid opcode was blamed on the node's limit. Now only a revert or `out of gas` counts.
`a_call_that_names_no_gas_and_halts_has_its_own_error` failed before. A later call of the same request still finds no gas left, and the request then fails with -38026.
