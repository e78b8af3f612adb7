# `clear-halt` scans no replica

- **Found by** a tester, as a lead.
- **Showed:** The halt was cleared beside a replica whose state was not the members'.
- **Fix:** Replicas scan too. One that differs stops the command. One that is down or behind is named, since no commit may wait for a replica.
- **Test:** `a_halt_is_not_cleared_beside_a_replica_with_another_state`.
- **Cost:** The halt lasts as long as the slowest scan, which may be a replica's.
