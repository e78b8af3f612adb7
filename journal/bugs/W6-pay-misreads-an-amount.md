# W6: `forewarn pay --value 1.000_000ether` paid 0.1 ether
Status: fixed

**Found by** the clients tester.

**Cause.** alloy's `parse_units` counts `_` as a decimal place, and then skips it as a digit.

**Fix.** `pay` takes only digits and one point, and moves the point in the text, so nothing is rounded or wraps. The only other amounts that the program reads are the genesis's and the API's,
whose readers already check each digit.

**Test**, seen to fail first: `an_amount_is_read_exactly_or_refused` in `crates/cli/tests/pay.rs`. The script exits 0.

**Cost.** `1_000`, which was read rightly, is refused too.
