# W10: valid payments were refused while their sender's next nonce was unknown

Status: fixed

**Found by** the recorder tester and the wallets tester.

**How it showed.** An old batch with one invalid payment was sent again. Its committed payments, and a new one with exactly the next nonce, were told that they waited for a refused nonce.
Beside a repeat that was 16,384 nonces older, the next nonce got `txpool is full` on an idle cluster.

**Cause.** A window learns its sender's next nonce at its first job's turn, unless the account is in memory. Until then it took its lowest place for the next nonce.

**Fix.** Neither refusal is made while the next nonce is unknown. A job notes which nonce its batch was refused, and the question is asked again when it is held, which is when the nonce is known.
A parked job is asked at its window's review, within 0.5 s. The span of 16,384 is measured only from a known nonce.

Admission still weighs the nonces between the lowest place and a newcomer as missing. That counts only under real load.

**Tests.** In `pipeline/tests/pipeline/holds.rs`, `a_refusal_for_a_nonce_that_is_long_used_strands_nothing` and `an_old_repeat_does_not_shut_out_the_next_nonce` both failed before the fix.
A third shows that a real gap still strands its batch at once. Both scripts and their controls exit 0.

**Cost.** A stranded call of a sender whose account is cold hears so one read later. A held job costs one more look-up in its window.
