# W12: a genesis balance or nonce of zero on one line and something else on another was no conflict
Status: fixed

**Found by** the tester of known bugs; the manual had admitted it.

**Cause.** An account is sorted and merged as three numbers, in which zero and "left out" are the same.

**Fix.** A line that gives a zero, or empty code, adds a second record under the account's key. The importer folds it in last, when the account is whole, and it is never stored.

**Tests** in `crates/genesis/tests/import.rs`: `two_values_for_one_thing_…`, seen to fail first, and `a_zero_that_no_other_line_contradicts_…`, which shows that valid input gives the same state. The script exits 0.

**Cost.** About 30 bytes of scratch space for each such line. A state that repeated an address with `"balance": 0` as a filler is now refused, with its lines.
