# `restore --or-from` takes no later orders from its second place

- **Found by** reading.
- **Showed:** A backup was restored with the archive as its second place. A client that had been removed since the backup was back, though the archive's head knew.
- **Cause:** The second place was asked only for damaged objects.
- **Fix:** Its heads of the same chain give their orders and any halt, as those beside the source do. If one cannot be read, the command needs `--lose-later-orders`.
- **Test:** `operator/going_back/`: `a_restore_takes_later_orders_from_its_second_place`.
- **Cost:** None.
