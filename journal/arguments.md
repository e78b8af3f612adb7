# Arguments are read as geth reads them

**Problem.** Slot `"10"` was slot ten here and sixteen in geth, and a `blobBaseFee` override was dropped. Reading every method
against geth's source (1.17.6, unstable) showed one cause: we deserialised into alloy's types and used some of their fields.

| Found | Examples |
|---|---|
| Read differently | Decimal strings; a key in another case, which Go matches; `[T, null]`, which needs two topics; the logger's `limit`, which is bytes; a timeout over the maximum |
| Accepted and ignored | A subscription's range, a filter's `blockHash`, `txIndex`, `timeout`, `includeEmpty`, `beaconRoot`, `difficulty`, code for a precompile, every misspelt field |
| The wrong cause | "Insufficient funds" for an estimate with ample `gas`; the chain's base fee quoted under an override; "state is unavailable" for `BLOCKHASH` under an overridden number; advice to turn off a stack that was off |

| Option | Verdict |
|---|---|
| Check alloy's result for each known difference | The next field that alloy adds is ignored again, and its reader has already dropped the unknown ones |
| Our own readers, ignoring unknown fields as geth does | `{"addresses": …}` then returns everyone's logs |
| **Our own readers, which fail on any field that was not taken** | A field cannot be accepted without code that takes it. A tool that sends extras needs them listed |

Only the last was built. Where geth refuses what has one meaning, such as leading zeros, we go on accepting it.

A subscription's past `fromBlock` replays nothing, as in geth. Replaying would be more useful, but differs from geth without an error.

The opcode logger and `prestateTracer` are now ours. revm-inspectors records every step before it writes any, so it cannot keep a
limit in bytes, and its prestate has no `codeHash`, `includeEmpty` or cleared code. No geth was run: the expected values in the
tests were worked out from its source. A step that runs out of gas shows the gas that it took, where geth shows what it needed.

## Refusing every unknown field was wrong

"A tool that sends extras needs them listed" assumed that we knew the tools. web3.js 4 adds `chain`, `hardfork`, `networkId` and `common` to every
estimate, so it could not pay. Subsquid gives `onlyTopCall` to `prestateTracer`, and traces block 0, which we refused because geth does. Both had worked in 0.1.0.

| Option | Verdict |
|---|---|
| List those five fields too | The next library breaks the same way (reasoned) |
| Ignore all, as geth does | A misspelt filter returns everyone's logs, and a misspelt override answers for another state (reasoned) |
| **Ignore them, except in log filters and overrides** | Kept. Libraries pass their own transaction objects as calls, but build filters and overrides field by field |

Two known slips stay errors: `calldata` with no `input`, and overrides on a trace of a mined transaction. Both libraries are now in the client tests.
