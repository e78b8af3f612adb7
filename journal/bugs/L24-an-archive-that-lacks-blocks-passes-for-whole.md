# L24: an archive that lacked blocks passed for whole
Status: fixed

**Found by** the archive tester, and the tester who followed others' leads. The review of remedies added the former volumes.

**How it showed.** An archive was emptied over 12 s, put back from a snapshot, or copied by hand. It kept its id, no alarm came or the alarm ended, and the nodes trimmed. Replacing two archives in turn lost 1,001 of 1,020 payments.

**Cause.** The log records that a period was read back once. Only the scrub looked again, and a pass takes months at full size. A scrub also mended the seals on its way without reporting their periods.

**Fix.** The cluster's state is unchanged. Nodes gather their own evidence.
- Before a node trims, frees 0.4.0's segments or lets go of a former volume, it must see those periods' objects in as many of its own archives as make them safe (`sees_safe`). An error counts as not seen.
- Each node calls the roll of each archive: both ends, and a share in turn. A miss starts the usual repair. The node's alarm stays until a whole round has had none, so another node's word about another folder cannot end it. A missing checkpoint is reviewed at once.
- Shared archives too are read through before a former volume is let go.

| Rejected by reasoning | Why |
|---|---|
| Read all back once the marker has been missing | The read can outrun the deletion, and a snapshot keeps its marker |
| Suspect the period of each mended seal | It changes what a report does to the state, and the roll finds those periods anyway |

**Tests** in `crates/archive/tests/archive/retention/presence.rs`. The four of the roll fail when no roll is called. The fifth tests `sees_safe`, which is new.

`archives_repair_each_other_once_no_node_has_the_log` had the log know of damage before any alarm. It now asks that no block may be dropped at the alarm, and that the log follows within a look. Another model checked that it is as strict.

**Cost.** For each node and archive, about one listing and one or two reads a second, and 30 times that for one round after a start or any damage. A node that cannot reach the archives itself no longer trims on the others' word. After a loss the alarm lasts a round: over three hours for a year at full load.

**What remains.** A loss is noticed at the next look, after up to 30 s. One object in the middle of a year's archive may take three days. Wrong bytes under the right name are still found only by the scrub or a read.
