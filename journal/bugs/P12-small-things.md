# P12: six small things, each seen once
Status: partly fixed

**Found by** the guards, clients and wallets testers. There are no scripts.

| What | Now | Test |
|---|---|---|
| The public `alarm` showed file paths | It keeps only a path's last name. The operator's `status` and the log have it whole | `server::a_public_alarm_names_no_folders` |
| `idle_timeout = "0s"` dropped requests | It means never, as does more than a year | `an_idle_timeout_of_zero_or_of_ages_means_never` |
| A bad `Sec-WebSocket-Key` got 101 | 400 | `websocket::a_handshake_of_another_version_…` |
| `sendAll` never ended on malformed bytes | It stops at -32602 too | "stops at stored bytes that are not hex" |
| `export` could not use `https://` | It still cannot, and says what to do. TLS in the command is a feature | `an_address_that_needs_tls_…` |
| web3.js gives up after 50 blocks, on payments that are made | Not fixed: the limit is the library's, and the block number is true. The manual gives the setting | Expected to fail: "known bug: web3.js gives up…" |

The tests were seen to fail without their fixes, `sendAll`'s by its time limit.

**Why no node can fix web3.js's.** Each second while a send waits, it subtracts one `eth_blockNumber` from another, and throws at 50. Those calls name no payment and may reach any node. So only a false number, or at most
a few blocks a second, would stop it. Its error has the hash, and says that the payment might still be mined, which is true.
