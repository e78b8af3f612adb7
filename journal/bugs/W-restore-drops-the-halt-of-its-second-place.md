# `restore --or-from` dropped an archive's halt, and served the wrong block
Status: fixed, before any release

**Found by** the tester of the operator's tools, a model. A backup from before the halt was restored with the archive as its second place. All new nodes gave the wrong value, with no alarm.

**Cause.** A history that reached further than the halted one was taken to have had the halt cleared. But an archive ends at its last period or checkpoint, so an older backup often reaches further. And of two halts the first place's was kept, though a halt can move back.

**Fix.** A halt is dropped only if the longer history's head was written later, and knows of a newer block than the halted head does. Of two halts the earlier holds.

The last order would not tell, since `clear-halt` is none. The writers' clocks alone decide only for a head of 0.5.0.

**Test.** `a_halt_is_taken_from_a_shorter_history_unless_the_chain_has_gone_on_since`, which fails without the fix.

**Cost.** If a halt was cleared while an archive was away, and no block followed, a restore that names that archive is refused.
