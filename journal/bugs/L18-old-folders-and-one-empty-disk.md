# L18: four old folders and one empty disk started without receipted blocks

Status: partly fixed

**Found by** the project's own argument, and shown by the tester of known bugs: 50 of 50 receipts were lost, with no alarm. That is five faults, so the cluster may stop, but it may not lose.

**Cause.** A folder that goes back whole takes its `remembered` file along, and so looked like one that had only restarted.

**Fix.** That file now also says when it was itself made. No copy of a file has its original's time of birth, so a folder that was put back file by file shows it, and a muster counts it with the empty disks.
A minority of them stops nothing. If no folder shows itself to be an original, the cluster starts as before, since that is how a stopped cluster is moved or cloned. The inode's number was the other candidate, but ext4 reuses it at once.
The time of the last change would also catch a copy over the old file, but `chown` moves it, which some platforms do at every start.

The mending tester then broke the first version twice. A copy that left the note out, as the manual advised, showed nothing, and lost 20 of 20 receipts. A commit mark with no note now counts as a copy. And a move had to leave *every* folder
a copy, so one empty disk, one damaged note, or a power cut after the first node had renewed its note kept a moved cluster down. Now only a proven original speaks against a move, and a folder that came as a copy
is none for its first minute. Both have tests in the same file, which failed before. The scripts exit 0, except that the power cut never came soon enough to show anything, so only the project's test covers that.

**Tried and dropped:** waiting when no log reaches past an unreadable write. We stopped nine simulated nodes at 500 instants, with syncs of 1 to 2 ms, and counted those at which a write was under way that no disk had finished:

| Blocks a second | Such instants |
|---|---|
| 1,000 | 475 |
| 100 | 42 |
| 4 | 4 |

So nearly every power cut under load would need an operator, on any disk that leaves a torn write unreadable and not just short. That case is tolerated, and must resume by itself.

**What remains.** Each of these leaves on every disk the same bytes, and the same times of birth, as a case that must start:

| Old disks that make a majority, alone or with empty or torn ones | Are the same as |
|---|---|
| Snapshots of whole volumes, or copies written over the old files | A power cut at the instant of the snapshot, beside new disks or a torn write |
| Copies of folders that an earlier release last wrote, such as the five founders of a cluster that it grew to eleven | The upgrade of that cluster, at that instant |
| Copies of every folder that is left | A move of the cluster at that instant |

**Tests.** `folders_from_copies_and_an_empty_disk_that_make_a_majority_wait`, in `crates/cli/tests/recovery/signs.rs`, fails on 0.3.0. Another shows that moved folders start. `snapshots_and_an_empty_disk_that_make_a_majority_wait` is expected to fail, for what remains. Both modes of the script exit 0.

**Cost.** `remembered` has a second line, which earlier releases ignore. Moving a majority of the folders, but not all, while the cluster is stopped now needs `resume --lost`, which then loses nothing.
