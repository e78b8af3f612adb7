# H32: one request that a bucket never answered ended a checkpoint or a backup
Status: fixed

**Found by** the tester who tried other projects' reports, a model. With one silent put, `backup` failed after 300 s and deleted its parts. A checkpoint of 400 GB needed about 25,000 puts in a row.

**Cause.** The first try got the call's whole deadline, so there was no second.

**Fix.** A try may be silent for an eighth of the deadline, and the second for a quarter. The third has what is left. A download is silent only while no byte comes. A write's silent tries are not counted against its deadline.

| Option for puts | Verdict |
|---|---|
| Watch the upload's progress | `object_store` shows none, and its request's body cannot be wrapped. It would take an HTTP client of our own |
| Send a second put beside the first | On the slowest link that the manual allows, the two halve each other's rate, and both fail |
| Learn a limit from recent puts | Parallel puts share the link, so a guess would cut sound ones |
| **Add the time that the slowest link takes for those bytes** | Chosen. It cuts no put that succeeded before, unless many share such a link, and then the third try has the whole deadline |

A client's read has 2 s in all, and is not cut: it gives an error, or goes to the next archive.

**A bucket without bulk deletes** failed every backup, since the library sent each single delete as `POST ?delete`. It now sends `DELETE`.

**Tests,** which failed before: `a_write_outlasts_two_silent_tries`, `a_put_of_a_whole_part_is_repeated_though_its_first_try_took_the_deadline`, `a_read_outlasts_a_silence_before_its_reply_and_one_within` and `a_delete_needs_no_bulk_request`. `a_slow_reply_is_no_silence` guards the other side.

**Cost.** A write to a bucket that stays silent fails after up to three deadlines, and not one. A silent put of 16 MiB still costs a node a minute, and `backup` five.
