# A node with a wrong store and a damaged alarm file needs room for two stores
Status: fixed, by [deleting its cause](L23-halt-is-forgotten.md)

**Found by** the tester of [the fix that caused it](L-damage-lifts-a-halt.md). With less room, the node stays `recovering` and says "No space left on device", though its peers are sound. Moving its `data/` aside ends that. Nothing is lost.

**Cause.** The node keeps its store until a copy has passed its check, since after a wrong old value no copy can.

**Not built.** Giving the store up when the volume fills would bring back the deletion of a majority's stores on tight disks, and that is worse than one node that waits. It would be safe once a majority had said that there is no halt, but the audit, which asks that, starts later.

**Test.** `a_wrong_store_makes_room_for_its_replacement` is expected to fail.
