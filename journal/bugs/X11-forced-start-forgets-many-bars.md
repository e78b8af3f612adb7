# A forced start bars at most 4,096 again

**Open.**

- **Found by** reading, while fixing the undoing of `disallow`.
- **Cause:** A head has only the last 4,096 rights that were taken, and before `finalize-upgrade` only the last order's. `restore` refuses if it may lack any. A forced start goes on in silence.
- **A fix to try:** `resume` could refuse by `Decrees::has_bars_after`, as `restore` does.
- **Test:** `later_bars_are_given_again_however_many`, which is expected to fail.
