# `replay` passes blocks that it lacks

- **Found by** the user tester.
- **Showed:** `--from` past the end said "no difference".
- **Cause:** Nothing compared the flag with the blocks at hand.
- **Fix:** It fails, and names those that can be checked.
- **Test:** `operator/going_back/`: `a_check_from_a_block_…`.
- **Cost:** None.
