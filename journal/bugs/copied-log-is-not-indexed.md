# A log that is copied back is not indexed, if the archive has lost those periods

Status: fixed

**Found** while fixing [`accept-loss`'s gap](accept-loss-gives-up-a-gap-on-one-members-word.md), with the script of the tester of upgrades and archives. The archive was put back from a snapshot, and one member's log reached further back than the others'. They copied its log, but gave errors for its oldest blocks, which that member served. Nor could they make its oldest period, so the archive can never take it. `accept-loss` refuses until that member is named in `--lost`.

**Cause.** When a log grows backwards, `Index::move_floor` fetched each earlier piece from the archive. It made pieces from the log only if that began at block 1.

**Fix.** If no archive gives the piece before the floor, and the log has its whole period, it is made from the log. The period's start comes from the node's summary of hashes, or else from the archive's piece before.

**Not covered.** A period older than the span of hashes, whose predecessor is lost too, has no known start.

**Tests.** `a_piece_that_the_archive_has_lost_is_made_from_a_log_that_was_copied_back`, which was expected to fail, and `a_log_that_was_copied_back_is_indexed_with_no_word_from_the_archive`, which gets the archive's very bytes. The first keeps its assertion, and now goes on after a failed fetch, as the index's threads do.
