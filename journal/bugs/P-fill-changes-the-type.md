# A fill returned another type than it was given
Status: fixed

**Found by** the clients tester: type 2 with `gasPrice` gave type 0, with no error.

**Cause.** The type was dropped, and worked out again from the other fields.

**Fix.** If the two differ, the fill is refused with -32602.

**Test**, seen to fail first: `a_given_type_is_kept_or_refused`.

**Cost.** None.
