# A member that was back from a cut or a pause passed its health check without its filters
Status: fixed, except [after a short absence or a partial cut](N-healthy-after-a-short-absence-or-a-partial-cut.md)

**Found by** a tester of clients. Two of five members were cut off, or paused, for 12 s. Once all passed `/health`, two others crashed, and 1,207 to 2,000 of 2,000 filters ended.

**Cause.** The others spread each filter without a member that is silent for 3 s. [The wait for copies](P-crashes-in-turn-outrun-the-copies.md) ran only once, at a start. It also ended early in three ways:

- One late answer left too few members known to have their copies, so the check passed for a moment. With no answer at all, it passed for good.
- A spread that reached only one of two returning members could fall due from that one, which had already said that it owed nothing.
- A member gave up after four passes over its filters, even if each had left fewer.

Apart from that, a few filters in thousands were never spread. A new copy had missed the records that list it. By the others' record it was for that member to spread the filter, and by its own it was for them. The first guess was the 30 s for which a failed spread rests, but a trace of the ended filters showed this.

**Fix.** A member asks again after 2 s paused or without a leader, and waits if another has gone on without it. Each answer names the members that have their copies, so one answer is enough.
A member finishes the spreads that it began, and only a pass that leaves no fewer counts against it. It also spreads a filter whose copy stays unlisted for 2 s.

Most members must not fail together, so a member fails only on word that a majority of others has its copies, and it counts for no such majority from before it asks. One that hears nothing passes.
After a return, `/health?drain` ignores the copies, so a balancer keeps the node's clients.

**Wrong turns,** both by reasoning. If every member asked all the time, all would fail at once, since a member owes everybody while it spreads. And lost greetings are no sign of absence, since a starved cluster loses them everywhere.

**Tests:** `members_that_return_from_a_cut_are_healthy_only_once_they_have_their_copies`, `a_member_that_lacks_its_copies_is_not_healthy_for_want_of_one_answer`, `a_member_finishes_a_spread_that_has_reached_only_one_of_two_that_returned` and `a_filter_is_spread_though_its_first_keeper_has_missed_the_record_that_lists_it`, which failed first. `most_members_are_healthy_at_once_after_all_have_been_cut_off` and the unit tests in `stock.rs` guard the majority. The count of passes was found by reading, and has no test.

**Cost.** After an absence, `/health` waits up to 250 ms for the first answers, and passes if none has come. A member that only some others left out, while it had its leader, does not ask. And one that lacks its copies passes while so many others stall that it hears of no majority with theirs.
