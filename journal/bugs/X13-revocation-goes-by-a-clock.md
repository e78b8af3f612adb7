# X13: with no leader, a revocation could be dated before the certificate
Status: fixed

**Found by** a tester, a model, by reading. The test below then showed it.

**How it showed.** A node was down while a machine whose clock was 280 s fast renewed an operator's certificate. With only that node up, `revoke` said that it had been told. It still obeyed that certificate.

**Cause.** A revocation ends the certificates up to its date. For one that no node in reach knows, that date is the time. But a certificate may be dated five minutes ahead. And of two clocks, the earlier was taken.

**Fix.** With no leader the date is five minutes ahead, and of two clocks the later counts. `add-operator` dates the next certificate after what the nodes were told. With a leader, the log has every certificate.

**Test.** `with_no_leader_a_revocation_ends_a_certificate_that_a_fast_clock_dated_and_that_node_missed`, which failed before.

**Cost.** That name's next certificate lasts at least until then. `add-operator` waits about 2 s more beside a paused node.

**Limit.** If every clock in reach is slow by more, a certificate that none of those nodes knows is missed. The command fails without a leader anyway, and must be run again.
