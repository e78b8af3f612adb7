# S2: a rejoin threw its copy away when the donor restarted

Status: fixed

**Found by** the tester of scale, who restarted a donor while an emptied node was copying the log.

**Cause.** Each attempt began by deleting the candidate store, and took a new checkpoint from the next donor in turn. No two nodes share the parts of their stores, so nothing could be reused.

**Fix.** A whole candidate is kept, and finished with any donor's log. The donor of half of one is awaited for a time. [The machine's entry](../recovery-machine.md) has the rules. The tester's case now fetches 1.01 bytes for each that it keeps, and before 1.31.

**Tests.** `a_copied_checkpoint_outlasts_its_donor_and_a_restart`, in `crates/cli/tests/rejoin/donors.rs`, and three in `crates/recovery/src/machine/tests.rs`.
