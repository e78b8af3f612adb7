# A forced start bars at most 4,096 again

- **Found by** reading, while fixing the undoing of `disallow`.
- **Cause:** A head has only the last 4,096 rights that were taken, and before `finalize-upgrade` a forced start takes none again. `restore` refused if it might lack any. A forced start went on in silence.
- **Fix:** The decrees name the last entry whose bars they lack. If no log or archive reaches it, `resume` gives no order without `--lose-later-orders`.
- **Rejected:** To keep all bars. Every save of the store and every head would grow with the list, which may have millions.
- **Test:** `a_start_is_refused_just_if_it_cannot_give_all_later_bars_again`; `a_forced_start_that_would_lift_bars_needs_the_operators_word`.
- **Replaced test:** The expected failure demanded all 5,000 bars. The new one demands all of them or a refusal, and says which. Another model checked the change.
- **Cost:** Up to 40 KB more of saved state.
