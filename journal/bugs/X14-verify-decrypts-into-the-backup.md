# `verify` decrypts the state into an encrypted backup

- **Found by** the backup tester.
- **Showed:** Balances lay readable on the backup's volume.
- **Cause:** The backup's folder was its scratch.
- **Fix:** With a key it uses the temporary folder. Scratch has mode 700.
- **Test:** `operator/going_back/`: `a_check_makes_nothing_…`.
- **Cost:** `TMPDIR` needs room for the state.
