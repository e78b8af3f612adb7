# A replica dropped history that only the members had

**Found** in the [break test](../break-test-of-0.5.0.md), with a volume on each node. Five members were destroyed, and `resume --lost --promote` made four replicas the cluster. It said that the blocks up to 1,329 were kept,
but no node had the first 1,068. No volume could get its first period, so the new cluster could never trim, pass `status` or make a backup.

**Cause.** A volume's progress is in the log, to which a replica cannot write. So a replica left its volume empty, and trimmed whatever one member's volume held. `add-node` copies a sibling's settings, so that was the default.

| Option | Verdict |
|---|---|
| Advise a shared archive for a standby site | That was the manual's line. It leaves a default that loses blocks in the one case that standbys are for |
| Let a replica report its volume through its source | Not built. A replica's keys could then give orders, and the cluster's state would have 256 more holdings |
| Let it mirror a member's volume, and keep the progress itself | Not built. It is a second way to fill, scrub and adopt a volume |
| **Treat a lone folder as no archive until the promotion** | Chosen. It deletes the replica's own rule for trimming |

**The price** is that such a replica's log and index grow with all history, and a new one copies it. It serves meanwhile, and reads old blocks through the members. A shared archive bounds it as before.

Test: `a_replica_keeps_the_history_that_is_otherwise_only_in_the_members_volumes`.
