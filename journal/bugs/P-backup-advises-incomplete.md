# `backup` advises `--incomplete` to an operator whom no node accepts

- **Found by** reading, and listed in 0.5.0's known issues.
- **Cause:** Any failure to reach the leader got that advice.
- **Fix:** It is given only if some node answers.
- **Test:** `the_authority_is_replaced_under_load_…`.
