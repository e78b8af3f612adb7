# P20: a dump with a token of over 7.8 million holders could not be loaded
Status: fixed

**Found by** the tester of other projects' reports.

**Cause.** A line was read whole, and refused past 1 GiB, with the advice to repeat the address. A dump with a root refuses repeats, since it needs each account's storage root.

**Fix.** A line of over 16 MiB streams through the same parser, and its slots wait on disk, in the sort that the dump's accounts already had. They must wait in any case: the address may come last.

| Option | Why not |
|---|---|
| A higher limit | Memory was twice the line, so 9 GB for 30 million holders |
| Let a dump repeat an address | Users would have to rewrite a file that other clients load as it is |
| Cut a long line at commas, and parse the pieces in memory | A second, hand-written reader of JSON |

**Tests.** `a_line_of_over_a_gibibyte_loads_unless_that_has_no_slots`, seen to fail first, and `a_line_that_streams_is_read_and_checked_like_any_other`, in `crates/genesis/tests/import.rs`.

**Cost.** One thread reads such a line. A dump with 30 million holders, a line of 4.1 GB, loaded and matched its root in 80 s on a busy machine, in 501 MiB of memory.
