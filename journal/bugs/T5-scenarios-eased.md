# T5: the HTTP bank and the uncapped flood had left their scenarios

Status: partly fixed

**Found** when the project's history was read for weakened tests.

**Cause.** The bank that resends after 3 s failed over HTTP. It was given more connections, and then WebSockets, so no run had it over HTTP.
The flooding sender was given `--queue 8000` in a commit about something else, so it dropped what it could not send.

**Fix.** `bank` has `after-3s-http`, and `flood` has `uncapped` and `uncapped-far-nonce`, with the flags and conditions that they first had.
The eased runs stay beside them, since the manual's figures are theirs, and it now says which client each figure had.

**Not done.** All three have run to their end with no wrong answer, but on a machine that was far too busy for figures, and the floods at a fraction of their rate.
When it was last run the HTTP bank never caught up, since calls that wait at a gap filled its 2,285 connections
([parking](../parking.md#left)). Nothing here changes that, so expect `--scenario bank` to fail. The manual lists it as a miss.
`a_bank_whose_connections_fill_at_a_gap_catches_up` [shows it on a made-up clock](H18-pile-after-a-short-cut.md), and is expected to fail.

**Cost.** None.
