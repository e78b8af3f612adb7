# X11: `restore --or-from` passed over a place in silence
Status: fixed

**Found by** the archive tester. A client was removed after a backup. `restore --from BACKUP --or-from ARCHIVE` succeeded, and the removed key paid.

**Cause.** A place with no head of this cluster counted as one with no later order: a bare mount point, the parent of a node's own archive, or one that had lost its heads. And a history that began later, after `accept-loss --through`, could not be compared, so its orders were dropped too.

**Fix.** Such a place fails the command, unless `--lose-later-orders` is given. So does one whose later orders are in a rival history, since system calls are numbered anew there. A history with another beginning gives its orders, as one that is too damaged to compare already did.

**Tests.** `a_second_place_gives_its_orders_whatever_it_has_given_up_or_fails`, which failed without the fix, and `a_restore_takes_later_orders_from_its_second_place`.

**Cost.** A second place that has only periods needs `--lose-later-orders`.
