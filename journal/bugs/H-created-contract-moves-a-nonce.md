# A smart account that creates a contract stalled its next transaction

Status: fixed

**Found by** the clients tester.

**How it showed.** An EIP-7702 account whose code runs `CREATE` uses two nonces in each transaction. Twenty such accounts sent ten each at once to an idle cluster, and 63 to 94 of the 200 got `txpool is full` after 8 s.

**Cause.** The leader looked for moved nonces only after a transaction with authorisations. A job that was held for an earlier nonce was so released only by the review after 5 s, and a second such wait made it overdue.
This is a job that [the sweep hid](H18-cheap-transfers-wait-and-lost-jobs.md).

**Fix.** After every transaction, the window of each account whose nonce changed moves on.

**Test.** `a_nonce_that_a_smart_accounts_code_uses_up_releases_the_next` in `pipeline/tests/pipeline/holds.rs` failed before the fix. The tester's script and its control exit 0.

**Cost.** The executor compares two nonces for each account that a transaction writes.
