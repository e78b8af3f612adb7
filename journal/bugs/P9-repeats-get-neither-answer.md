# P9: a repeat can get `undated` with no fault, and no equal call succeeds if one timed out

Status: partly fixed

**Found** in the project's own journal and manual, which state both as exceptions. Every answer is true, and names the payment.

**No success.** The block credits the gateway whose copy it holds. If that gateway's call has ended, an equal call at another node is told `duplicate`.

The usual case is gone with [recalls](X2-early-nonces-fill-the-leader.md): an early nonce timed out, its client sent it to another node, and the old copy, which had come first, was applied. The old copy is now dropped within half a second of its call's 10 s.
`a_repeat_succeeds_once_an_equal_call_has_had_its_whole_time` in `pipeline/tests/pipeline/answers.rs` covers that. It was written after the fix, and was not run without it.

What remains is a call that ends sooner, or between its copy's turn and the commit. The other gateway could succeed only if the credited one passed its credit on, so every duplicate would have to wait for a message that a failure can lose. That was reasoned, not built.
**Test**, expected to fail: `a_repeat_succeeds_if_an_equal_call_ended_while_its_copy_ran`.

**`undated` on a full connection.** Bytes that wait behind others are dated with those. Once a socket is full the rest wait at the client, and the node cannot tell a repeat written inside the 2 s from one written after.
The original answer could then be a second success, so `undated` is the only safe one. Sampling the length of a socket that is not yet full would date more of its bytes; that was not built.
**Test**, expected to fail: `a_late_repeat_that_waits_behind_other_bytes_is_known_to_be_late` in `rpc/src/server/arrival.rs`. It checks the date that a real socket's bytes get, from which the answer follows.
[The fix for a brief hold-up](W11-second-success-after-a-brief-hold-up.md) added about 10 ms of the same doubt to every call.
