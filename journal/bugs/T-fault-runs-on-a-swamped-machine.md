# Ten tests failed on a swamped machine

**Seen** in one run of CI at 51574db7, beside other work, at loads of 400 to 700.

| Tests | Cause | Now |
|---|---|---|
| Eight, with `os error 11` | In one, a node's process could not be started. In seven a client's request failed, probably by its timeout | Unchanged |
| `faults_of_nodes_that_trim_…` | The test had killed its bucket's server, which was not back when the run's last step restored from it. `restore` rightly failed | That step waits while every attempt meets a refused connection or a missing folder, and prints each. A model that wrote none of it rejected a first version, which waited after any error of the bucket, and named this condition |
| `changes_of_keys_among_other_faults_…` | A subscription was silent for 13 s and not closed. Its node got SIGKILL in the second of those, and the run could start it again only 12 s later. So the process probably took that long to end. That is inferred | Unchanged |

**Seen again** in a run at 1b39d3c5, at a load of about 590, which was ended before half of its tests. All three passed in the next run, at loads up to 400, with no change aimed at them. That load is the cause is inferred.

| Test | How it failed |
|---|---|
| `changes_of_members_among_other_faults_…` | After a power cut, no node led for 90 s. All five ran, and their logs show handshakes that timed out after 2 s, and links that came and went. It is in the known issues |
| `no_client_sees_a_leaders_stale_fill` | One node took no payment at the end, and another could not read a block. Its logs were not read |
| `s3_takes_an_encrypted_backup_…` | Its set-up waited 90 s for the order that makes periods small. Its logs were not read |
