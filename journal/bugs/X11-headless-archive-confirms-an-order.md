# X11: an archive with no head confirmed an order
Status: fixed

**Found by** the archive tester. Just after `upkeep.archive` was changed, `remove-client` succeeded, and a restore from both places brought the key back.

**Cause.** `pin` succeeds without writing while an archive has nothing to name, and any success passed for a head with the order. That is right for a first archive, but the one that a new archive replaces has all history, and is no longer written.

**Fix.** While some archive has a head, a node confirms only if one of its own has, or another member's volume that speaks for itself.

**Test.** `an_order_is_not_confirmed_by_a_new_archive_that_has_no_head_yet`, which fails on the earlier program.

**Cost.** Such commands fail, though their orders hold, until a new archive has its first period with write sets. After the loss of the only archive, that lasts until `accept-loss`. A head with only the orders would avoid it, once forced starts read such a one.
