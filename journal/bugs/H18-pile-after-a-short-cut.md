# H18: the pile of a short cut shuts newcomers out, and an HTTP bank fills its connections

Status: open

**Found** in the project's own measurements: [returns](../returns.md) and [parking](../parking.md#left).

**The pile** now reproduces on a made-up clock. Gateways return with 8,000 payments to a leader that can do 2,000 a second, and assumes 13,000. No newcomer is served within a second for 2.98 s.

**Cause, by reading.** The credit that lets a hiccup refuse nothing is reckoned in the capacity of calm times, which no queue has tested. So the pile is admitted as 0.4 s of work, and is two seconds' worth.
Newcomers then wait behind it, and are refused as the credit is spent.

**No fix was tried.** Trimming the pile once the true capacity shows would refuse payments after a hiccup, which is promised not to happen. Serving newcomers first changes the overload rule, which cannot be judged without long runs on quiet machines.
**Test**, expected to fail: `the_pile_of_a_short_cut_shuts_newcomers_out_for_at_most_a_second` in `pipeline/tests/pipeline/overload.rs`.

**The bank** fills all its connections with calls that wait for a nonce that it then cannot send. They are refused after 5 s, as the manual says. A node cannot see that a client has no connection left, and a shorter wait would fail senders whose nonce is only late.
Nothing was changed. The scenario `bank` has [a run for it](T5-scenarios-eased.md), which was not run.
**Test**, expected to fail: `a_bank_whose_connections_fill_at_a_gap_catches_up` in `pipeline/tests/pipeline/holds.rs`. It models the bank at a tenth of its size, with no HTTP: 100 payments a second, of which the first is lost.
With 228 connections, 3,719 of 6,000 have no receipt after a minute. With 500 it catches up.
