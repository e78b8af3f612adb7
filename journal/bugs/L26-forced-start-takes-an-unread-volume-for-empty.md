# A forced start takes a volume whose heads it cannot see for empty
Status: fixed

**Found by** the tester of leads, a model. `lstat` of the heads failed, and `resume` gave up 244 of 244 blocks that the volume held.

**Cause.** Listings skipped such entries, and a node's own volume may be empty.

**Fix.** Listings now fail, which is the storage's part. A volume with periods and no head is refused too, however the heads went missing. An attached folder counts as absent only on `NotFound`, and an archive that fails while the order is given is no longer taken to lack the end.

**Test.** `a_volume_with_periods_and_no_head_is_not_taken_for_empty`.

**Cost.** A volume that lost power between its first period and its first head must be emptied before a forced start. The message says so.
