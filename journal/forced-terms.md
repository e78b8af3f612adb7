# Forced starts have rising terms

Much of the code takes a higher term for a later history: `Decrees::latest`, `is_given_up`, `LogShape::covers`, `Census::check_end`, `check_signs`, the choice among heads, and the salvage of forked seals. That was false, since a forced start leapt only from its voters' disks, by a random amount.

We made it true in one place, `crates/consensus/src/leap.rs`, and gave none of them a second order. A start leaps from the highest term that anything shows, and from the clock.

- **Known terms alone fall short.** Whole snapshots beside an archive that is away show nothing of the history that is given up.
- **The clock alone falls short.** It may be wrong. One that is behind adds nothing, and one that is ahead only leaves later starts with the known terms.
- **The clock gains a leap each second.** A start takes two at most and listens for 3 s, so starts that know nothing of each other are still a leap apart. A slower clock would fit 0.5.0's limit of 2^36 on a term's jump, but would not order starts within days of each other. So the clock is used only from version 6 on.
- **Voters check the archives' term,** because a 0.5.0 candidate ignores it. Such a candidate leaps again when it gets no vote. They do not check the clock's, which moves.

Terms that 0.5.0 drew may still be out of order. Two places that outlast the upgrade allow for that: [stale notes of orders](bugs/X11-forced-term-goes-back.md), and [an archive's heads](bugs/L-given-up-archive-outranks-the-live-chain.md).
