# Filters end when nodes restart while they lack CPU
Status: open

**Found** as 2 or 3 of 100 filters, after [the fix for refused second tries](W-refused-second-try-loses-events.md).

**How it was traced.** Five debug nodes shared one core, behind the shipped balancer, with 100 filters polled through rolling restarts. A patched build logged why each filter ended.

| Busy loops on that core | Rolling restarts | Filters that ended |
|---|---|---|
| 0 | 3 | 0 |
| 12 | 3 | 0 |
| 30 | 1, which had not ended in 2 minutes | 4 |

**Cause.** Starved nodes miss HAProxy's checks, so it closes their requests and tries them elsewhere, more than once. The filter then hears two later tries of one poll. It cannot tell which of them is awaited, and ends rather than lose changes. The log showed that in the same seconds as the first ends.
Two polls at the stopping node were also told `filter not found`, which is a second try's answer when it can neither reach its filter nor be handed back. The log does not name the filters, so the share of each is not known. The manual has both.

**A wrong guess.** Keepers logged polls that had been silent for over 5 s in every run. Those keepers had been outbid, and found that out before they ended anything.

**Not built.** If no try has taken changes yet, the filter could bar them all and answer "poll again". That would not help once the second has taken some.

**Test:** `a_filter_ends_if_two_later_tries_of_one_poll_reach_it`, which passes.
