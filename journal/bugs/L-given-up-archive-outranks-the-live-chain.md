# A history that was given up outranked the live one
Status: fixed

**Found by** the core tester. The members went back to copies from before two forced starts, and the start was forced with `--lost-archive`. The archive returned with its old head. The next power cut kept the cluster down. A start from the archive went on from the given-up history, and lost 192 of 192 archived receipts with exit 0.

**Cause.** The new forced term was below the given-up history's, and the head with the higher term was taken for the later.

**Fix.** [The term leaps past `remembered`, and past the clock](../forced-terms.md). The head's term would not have helped, since that start cannot read it.

Archives that 0.5.0 has left this way are found too. A head counts as given up only if the other has a later forced start *and* was written later. Otherwise the archive "holds two histories": a forced start refuses, and says which head is older. A cold start counts that archive as silent, and goes on.

**What is left.** Before `finalize-upgrade` the clock is not used. So if every `remembered` file went back too, the term can still fall short. Until the live chain has a head in that archive, nothing then shows the old one to be given up. The expected-to-fail test `undated-forced-term`, in `crates/consensus/src/leap/tests.rs`, shows the cause.

**Tests.** `a_history_that_was_given_up_unseen_never_outranks_the_live_one` and `the_operator_chooses_between_heads_whose_terms_and_dates_disagree`, in `crates/cli/tests/rejoin/leaps.rs`.

**Cost.** A term has 15 or 16 digits after a forced start, and its varint 4 more bytes.
