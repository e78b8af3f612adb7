# P: repeats are `undated` for a minute after a balancer's clock is set back
Status: open

**Found by** the tester of the clients' fixes. HAProxy's clock was 20 s ahead, and was put right. All 30 repeats in the next 25 s got error 4, `undated`, though none was held up. That answer is true, and first calls get their receipts.

**Cause.** A node [dates a balancer's stamp](W-slow-clock-hides-a-hold-up.md) by how far it lags the others of the last 30 to 60 s. After the step every stamp lags by that much.

**A fix that was undone.** With 4 s in place of the minute, a request that was held up during the step passed for prompt, and equal payments both succeeded.

**What could be done.** The doubt must last until the stamps have passed those from before the step, since until then a prompt request is the same bytes as an old one. The rest of the minute could go.
That was not tried: it would spare some clients a look-up, and a mistake in it gives two receipts for one payment.

**Test**, expected to fail: `a_balancer_whose_clock_was_set_back_is_believed_once_it_has_passed_its_old_stamps` in `crates/rpc/src/server/clocks.rs`.
