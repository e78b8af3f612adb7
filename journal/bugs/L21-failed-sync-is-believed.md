# L21: a sync that had failed was tried again, and believed

Status: fixed

**Found by** the tester of outside assumptions. A thin volume was full for a second after a folder was copied to it. The node logged one failed `syncfs`, voted and served. After a fresh mount its settings and keys were empty, in 3 runs of 3.

**Cause.** Linux reports a lost write once, and marks its page clean. The second sync has nothing to write, and reads come from the page.

| Option | Outcome |
|---|---|
| End the process | systemd starts it again in a second, and that run's first sync succeeds. The same bug |
| Write every file again from the cache | Terabytes, and some pages may be gone already |
| Leave a mark of the failure | On the disk that has just failed |
| Drop the folder's files from the page cache, and start again | Built first. It was safe: the node never voted. But the cache held the last copy of its keys, so it could never start either, and every read of those files failed |
| **Write again each file whose own `fsync` fails, then drop all, and start again** | Chosen. Each file keeps its own error, which `syncfs` does not use up. What the next run reads is what the disk has. What could not be saved is then fetched from peers like any damage, and lost settings or keys end the start |

The files are dropped after each failure, and not after the success, so a node that is killed while it waits misleads no later run. The wait now has an alarm.

**The rest of the kind.** We looked for other syncs that are tried again.

| Where | Now |
|---|---|
| The commit mark was synced again without being written | It is written before each sync |
| `data/copied` and `data/unpacked` were taken for durable if they were there, though their folder's sync had failed | They are made again |
| A copy into the archive whose sync had failed was taken for whole | It is removed |

**If another program is told first.** This entry once said that the node then never is. The independent tester ran `sync -f` before the start, and the node voted on a folder whose settings, keys, genesis and manifest the disk never got.
But each file keeps its own error. So every start now also syncs the settings and keys one by one, and a start with no `remembered` all the files. Doing that always would cost a flush for each segment of the log.
`so_does_one_whose_settings_alone_show_a_lost_write` failed before.

**Not covered.** A program that has synced those very files, and been given their errors. It then failed in the operator's sight.

**Test.** `a_node_whose_first_sync_fails_reads_its_folder_again_from_the_disk`, in `crates/cli/tests/operator/durable.rs`, has `strace` fail the call.
