# `restore` ignores Ctrl-C until it has done all its work

- **Found by** the tester who followed the manual, once.
- **Cause:** Set-up catches signals in order to clean up, and looked for one only after the copy.
- **Fix:** A thread watches during the copy. It removes what has been made, and ends the process.
- **Test:** `a_restore_ends_at_a_signal_though_its_disk_hangs`.
