# `resume` forced two starts, and named what the second kept
Status: fixed

**Found by** the archive tester. With a lost member's volume attached, the command said that blocks were kept whose receipts were gone.

**Cause.** The order is repeated until a leader serves, which may be 2 s after the start. In that time a short volume was copied and forgotten, so the next order adopted it anew, and every node restarted. A second forced start followed. The command named the latest start, which kept new blocks that had the given-up ones' numbers.

**Fix.** A node that has a leader adopts no volume. Since nodes may restart for other reasons, the command also asks for the first forced start after the terms that it found in the logs and the archives. A leader that runs 0.5.0 does not know that request, and is asked for the latest.

**Tests.** `an_order_that_is_repeated_after_the_start_adopts_no_volume_anew`, in `crates/cli/tests/rejoin/holders.rs`, and `a_run_that_sees_two_forced_starts_names_what_the_first_kept`, in `crates/cli/tests/recovery/forced.rs`.

**Cost.** One new operator's request.
