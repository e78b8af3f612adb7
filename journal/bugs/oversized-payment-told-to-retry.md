# An oversized payment was told to retry

**Found** by a test that sends the same bad bytes to a member and to a replica, and compares the errors. The replica said `oversized data`. The idle member said
`txpool is full ... retry`, which no retry could end.

**Cause.** A gateway's queue takes a call only if 256 of its size would fit in 48 MiB. Anything over 192 KiB was turned away there, before the check of the 128 KiB limit.

**Wrong guess.** That the test's megabyte was unreasonable. With 200 KB it failed in the same way.

**Fix.** The node checks the size before any queue, for both roles. Test: `a_payment_through_any_node_is_shown_at_once_by_every_other`.
