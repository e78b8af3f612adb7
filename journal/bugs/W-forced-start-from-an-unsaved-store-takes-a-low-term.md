# A forced start from stores at the genesis took no term from the clock
Status: fixed

**Found by** the core tester, a model. At version 6, nodes went back to snapshots whose stores had never been saved. Their forced start took a term far below that of the history that it gave up. No receipt was lost in that run.

**Cause.** The order was dated only if the applied state was at version 6. With no leader, a store from before the raise applies nothing.

**Fix.** The folder's `version` file counts too, as it does for which peers are let in.

**Test.** `a_forced_start_takes_its_term_from_the_clock_though_no_store_has_applied_anything`, in `crates/cli/tests/recovery/forced.rs`.

**Cost.** None. A node whose store and `version` file are both from before the raise still takes no term from the clock.
