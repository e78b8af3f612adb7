# H25: a contract with 40 MiB of code stopped every backup

Status: fixed

**Found by** the testers of outside services and of leads.

**Cause.** A part ends with a whole entry, but its reader stopped at 32 MiB.

**Fix.** The reader takes the frame's own length, up to the 256 MiB that bound any object.

**Test.** `a_state_with_a_very_large_entry_is_read_back` in `crates/archive/tests/archive/backup_faults.rs`.
