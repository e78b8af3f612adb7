# After a power cut, repeats of old payments got `undated`

Status: fixed

**Found by** the core tester. In a node's first 2 s after a power cut, repeats of payments that it had known for 7 to 11 s got `undated`. The manual allows that for about the last 2 s.

**Cause.** The `settled` note was never synced, since an old one is still true. So a power cut set it back by as long as the kernel had kept it in memory.

**Fix.** Each note is synced, and a run's first with its folder.

**Test.** `a_node_syncs_its_note_of_what_it_has_long_known` in `cli/tests/operator/durable.rs` fails without the fix. It watches the system calls, and cuts no power.

**Cost.** Up to four more syncs a second on each node, on a thread that no payment waits for.
