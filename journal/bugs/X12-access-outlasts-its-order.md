# X12: access outlasts the order that ended it

**Open.** No fix has been tried for these three cases, which were found in 0.5.0.

The tests are expected to fail, and are in `crates/cli/tests/known_bugs/access.rs`.

| Case | Found by | Cause | Test |
|---|---|---|---|
| Of two `change-client` that overlap, one undoes the other. So a change of quota gives a role back | The access tester | The command reads the client's terms, and orders them whole | `a_change_of_quota_orders_no_roles`. It looks at the order, so it needs no race |
| A page pays over its open WebSocket after its origin is removed | The access tester | Only the handshake checks the origin | `a_websocket_ends_when_its_origin_is_removed` |
| A node's keys can still halt the cluster just after `remove-node` returns | The tester who ported the old reproductions | By reading: the command does not wait for each member to run `pass_on_register` | None. The window is under a second, so a busy machine would miss it |
