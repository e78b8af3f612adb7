# A fill returned another type than it was given
Status: fixed

**Found by** the clients tester: type 2 with `gasPrice` gave type 0, with no error.

**Cause.** The type was dropped, and worked out again from the other fields.

**Fix.** If the two differ, the fill is refused with -32602.

**Test**, seen to fail first: `a_given_type_is_kept_or_refused`.

**Cost.** None.

## That refusal gave viem false receipts
**Found by** a fixer, who tried ten mixes of type and fields with viem. After -32602 viem prepares the payment by itself. Given `type: "legacy"` and an access list, it drops the list and signs.
Four equal payments at once got four receipts, and one was made. The other mixes that do not fit fail in viem too.

**Fix.** The refusal is error 3, `not filled in`, which viem throws. The test now wants that code.
