# H4: one slow or full disk kept the cluster down after a stop

Status: fixed

**Found by** the consensus and storage testers. With syncs of 1.1 s on one node, nine went through 56 terms and elected nobody. With one full disk they said that its node did not answer.

**Cause.** A muster needs every member's vote, and a vote had to be durable, within a canvass of under 2 s. A node whose disk was stalled did not even answer polls.

**Fix.** From each member a muster needs only how good its log is, and that it has left earlier terms. Memory is enough for both, since a node that restarts is not trusted. So a member now votes at once, and says again when it has stored the term.
The winner needs all the votes, and a majority of them stored, so that a later muster hears of the term from a disk that is not old. A stalled node answers polls, says that it cannot store, and loses every tie for the lead.
A candidate keeps its canvass until its own term is stored, and then waits as long again, which lets equally slow nodes elect.

The first version applied to a first start too. One storm in 1,500 then stopped: the power went before four had stored the term, and with one old disk they were a majority of unused ones. So a first start still waits for
every disk (`slow_disks_do_not_pass_for_unused_when_a_first_start_is_cut_short`).

Writing the term in place, and doubling the timeouts without end, were the other options. Neither helps with a hung disk.

**Tests.** `a_cold_start_does_not_wait_for_room_on_one_disk`, in `crates/cli/tests/recovery/waits.rs`, fails on 0.3.0. The simulation's `a_cold_start_does_not_wait_for_disks_that_store_nothing` has four hung or failing disks. All three scripts exit 0.

If such a disk alone has the newest log, the others [take its end](H6-cold-start-waits-for-a-copy.md) (`a_cold_start_takes_the_newest_entries_from_a_disk_that_stores_nothing`). One that cannot even be read is waited for, since it may hold the only copy.

**Cost.** Two flags in the peer protocol.
