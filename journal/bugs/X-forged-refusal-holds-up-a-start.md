# A forged refusal of certificates could hold up a cold start
Status: fixed, unless the forger has `authority.pem` or reads the traffic to a member

**Found by** the author of [the sign](L31-refused-keys-pass-for-silence.md), a model, as its cost.

**Cause.** A dialler proved that it was of the cluster by sending the cluster's name in the clear. So whoever took over the address of any node, even a removed one, learnt it, and could then hold up every member. Whoever held a replica's address could also just answer with an alert.

**Fix.** The dialler sends a hash of that name, the dialled id and its date, which is of no use against another node. An alert counts only from a listener that has shown a certificate. Reaching the ports alone never gave the name.

**Weighed.** A signature would also shut out those who have `authority.pem`. But a member from before `replace-authority` could not verify it, and that is a case which the sign is for.

**Tests.** `an_introduction_that_was_meant_for_one_node_holds_up_no_other` and `an_alert_from_a_listener_that_has_shown_no_certificate_is_no_rebuff`. **Cost:** none.
