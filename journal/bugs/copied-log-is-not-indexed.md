# A log that is copied back is not indexed, if the archive has lost those periods

Status: open

**Found** while fixing [`accept-loss`'s gap](accept-loss-gives-up-a-gap-on-one-members-word.md), with the script of the tester of upgrades and archives. The archive was put back from a snapshot, and one member's log reached further back than the others'. They copied its log, but gave errors for its oldest blocks, which that member served. Nor could they make its oldest period, so the archive can never take it. `accept-loss` refuses until that member is named in `--lost`.

**Cause.** When a log grows backwards, `Index::move_floor` fetches each earlier piece from the archive. It makes pieces from the log only if that begins at block 1.

**A fix** must find the periods' old bounds, or copy the piece from the peer that has it. None was tried.

**Test.** `a_piece_that_the_archive_has_lost_is_made_from_a_log_that_was_copied_back` is expected to fail. Its assertion holds if the archive's piece is left sound.
