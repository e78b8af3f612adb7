# Leads about archives, backups and restores

Four testers of 0.5.0, all models, ended their reports with leads that they had seen once, or had only reasoned. This says what became of each. Their numbered finds have files of their own in [bugs/](bugs).

| Report | Lead | Outcome |
|---|---|---|
| Archives | `accept-loss --period` is taken while a sound archive is away | Reproduced, [fixed](bugs/L32-accept-loss-passes-over-holders.md) |
| Archives, backups | A cluster from a whole backup refuses old state that it has | Reproduced, [fixed](bugs/L27-restored-cluster-keeps-old-gaps.md). [The story](seeded-story.md) finds it |
| Archives | An emptied node has no alarm for 2 s, and `replace-node` goes by that | Reproduced, [fixed](bugs/L32-replace-node-takes-silence-for-a-copy.md) |
| Archives | An archive that is copied by hand keeps its id, and gets holes | Reproduced, [fixed](bugs/L24-an-archive-that-lacks-blocks-passes-for-whole.md) |
| Archives, leads | A given-up head that names a thin period jams all later heads | Reproduced, [fixed](bugs/H26-head-that-cannot-be-compared.md) |
| Backups, leads | `restore` heeds a signal only at its end | [Fixed](bugs/P-restore-ignores-a-signal.md) |
| Backups | One `backup` on a starved machine failed before it made its folder | **Not reproduced,** since its message was not kept. It wrote nothing and failed, so nothing was lost or wrong |
| Backups | With gaps, a new backup checks no block before its first checkpoint | [Fixed](bugs/L28-backup-with-gaps-checks-no-block.md) |
| Backups, leads | `verify` always fails after `accept-loss --period` | Reproduced, [fixed](bugs/L28-verify-passes-damage.md). The story verifies such archives |
| Outside | `drop-write-sets` strips a backup in the archive's place | Reproduced, [fixed](bugs/L27-thinning-strips-other-histories.md). The story found [one more way](bugs/L27-thinning-trusts-empty-listings.md), also fixed |
| Outside, leads | 40 MiB of code in the genesis stops backups | Reproduced, [fixed](bugs/H25-large-code-stops-backups.md) |
| Outside, leads | A bucket's error shows a session token | Reproduced, [fixed](bugs/X14-token-reaches-status.md) |
| Outside, leads | Certificates, Object Lock, and the pod's `/tmp` | [Fixed](bugs/P-leads-about-buckets.md), against mocks. None loses anything |
| Outside | `backup --follow` lists checkpoints twice | True, and unchanged. It costs only time |
| Leads | Both heads, or both copies of a seal, are lost | [Fixed](bugs/L29-lost-head-seal-or-object.md). The story found that this fix could [take another cluster's chain](bugs/L26-salvage-takes-another-clusters-chain.md), also fixed. A lost seal of a thin or damaged period is a known issue |
| Leads | Two archives each have another bit flipped in one object | [Fixed](bugs/L29-lost-head-seal-or-object.md) for different objects, by `--or-from`. Running nodes also splice one object of blocks from both. `restore` does not |
| Leads | A backup that ends before the logs cannot replace a lost archive | [Fixed](bugs/H26-archive-from-a-snapshot.md). The story takes that way |
| Leads | A member that missed a forced start leads first | [Fixed](bugs/X11-node-without-a-note.md) from version 6 on |
| Leads | A full disk refuses the note of owed orders | Refuted by reading, and **not run**: the node holds it in memory, and any one member's note is enough |
| Leads | Paid payments are `superseded` after a forced start, or in the live cluster by way of a drill | [Fixed](bugs/W18-a-summary-that-leaves-periods-out-is-believed.md) in the reader. The story runs drills beside live clusters, but no forced start |
| Leads | An inherited `lost` hides new damage to that period | [Fixed](bugs/L27-restored-cluster-keeps-old-gaps.md): a restore keeps the mark only if the period is still damaged. In the cluster that accepted the loss, a period that is put back is still not scrubbed with an alarm |
| Leads | Three 503s delete a backup's only genesis state | Fixed, [for errors](bugs/L26-passing-error-deletes-a-checkpoint.md) and [for doubt](bugs/L27-doubt-drops-the-genesis-state.md) |
| Leads | An archive's lost object is found only months later | [Fixed](bugs/L24-an-archive-that-lacks-blocks-passes-for-whole.md) by roll calls. Wrong bytes still wait for the scrub, unless [work meets them](bugs/H26-damage-waits-for-the-scrub.md) |
| Leads | In one control, `restore` did not list a given-up history | **Not reproduced.** In `crates/archive/tests/archive/story.rs` such a history is found after every step |
| Leads | `finalStatus` | [Fixed](bugs/W21-more-of-the-manuals-programs.md) |
