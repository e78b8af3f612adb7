# P6: a wrong clock on the heir kept a slow leader in office
Status: fixed

Found by the recovery tester. A leader on 4 of 32 cores still led after 60 s, because its heir's clock was an hour ahead.

**Cause.** The ranking chose and kept its heir by speed alone, and consensus refuses to hand over to a member without the time or with a
stalled disk.

**Fix.** A member's standing says whether it has the time and a working disk, and whether its volume has room. One that lacks what the leader
has is no candidate, so the heir changes.

**Test.** `an_heir_that_could_not_lead_gives_way` in `vitals/tests/ranking.rs` failed without the condition. The script's leader now hands over
after 6.8 s, and its control passes.

**Cost.** Two flags in a byte that the peer protocol already had, and two `statvfs` calls four times a second.
