# The manual's `statement` dropped its caller's cursor
Status: fixed

**Found by** a tester, as a lead. `statement(client, account, { cursor })` began at the newest transfer again, with no error. A program that resumed with it got every transfer twice.

**Cause.** It put its own `cursor`, at first `null`, after the caller's fields.

**Fix.** It starts from the caller's. `listen` and `poll`, the other two programs that take a cursor, already did.

**Test**, seen to fail first: "a statement goes on from a saved cursor".
