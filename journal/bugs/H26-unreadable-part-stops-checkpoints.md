# H26: one unreadable part stopped checkpoints for good

Status: fixed

**Found by** the tester of outside services.

**Cause.** A check that met an error reported nothing, and no checkpoint is made while one is on offer.

**Fix.** An object that keeps failing while its archive answers is `Unreadable`, which drops the offer. An offer counts for nothing, so nothing is lost.

**Test.** `an_offer_that_cannot_be_read_gives_way_to_another` in `crates/archive/tests/archive/deletions.rs`.
