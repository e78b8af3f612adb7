# P: repeats are `undated` for a minute after a balancer's clock is set back
Status: fixed, as far as the stamps allow

**Found by** the tester of the clients' fixes. HAProxy's clock was 20 s ahead, and was put right. All 30 repeats in the next 25 s got error 4, `undated`, though none was held up. That answer is true, and first calls get their receipts.

**Cause.** A node [dates a balancer's stamp](W-slow-clock-hides-a-hold-up.md) by how far it lags the others of the last 30 to 60 s. After the step every stamp lags by that much.

**A fix that was undone.** With 4 s in place of the minute, a request that was held up during the step passed for prompt, and equal payments both succeeded.

**Fix.** A stamp is dated by the new clock alone once two things hold. It is later than any that the old clock can have made, since until then a prompt request is the same bytes as an old one.
And the health checks have lagged evenly for 10 s, since checks that were only held up lag too.

**Tests.** `a_balancer_whose_clock_was_set_back_is_believed_once_it_has_passed_its_old_stamps` was an expected failure, and now names the second. `checks_that_a_pause_has_held_up_…` guards the other side.

**Cost.** A network that delays every check alike is believed after 10 s, where it took 30 to 60.
