# X14: a session token reached `forewarn status`

Status: fixed

**Found by** the tester of leads. Amazon's `ExpiredToken` echoes it.

**Cause.** The library prints an error's whole body.

**Fix.** Only the status, the code and the message are kept, with the request's token struck out.

**Test.** `an_error_names_its_cause_and_not_the_token` in `crates/archive/tests/archive/replies.rs`.
