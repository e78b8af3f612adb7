# `export --logs --output` emptied a keystore
Status: fixed

**Found by** the clients tester, with a mistaken path. A geth keystore begins as a log's line does, and has no final newline.

**Cause.** Whatever followed the last newline counted as a line that a crash had cut, and was removed unread.

**Fix.** That tail must parse as a line of this export, or end before its JSON does. It is read up to its first zero byte, which a power cut can leave.

**Test**, seen to fail first: two more files in `an_export_to_a_file_goes_on_from_wherever_it_was_cut_and_harms_no_other_file`.

**Cost.** None.
