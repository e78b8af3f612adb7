# operator-7: a `--state` of only a line end made a chain without the accounts
Status: fixed

Found by the second tester of the operator's tools. A failed export that left one line end gave exit 0, and a cluster with only the genesis's `alloc`.

**Cause.** The check for an empty state counted bytes.

**Fix.** It asks whether the state gave any account.

**Test.** `an_empty_state_makes_no_chain` in `cli/tests/setup.rs` now also tries blank lines, and failed without the fix. The script and its control exit 0.

**Cost.** None.
