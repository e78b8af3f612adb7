# A starved node called a late repeat `undated`, 4 s after it had caught up
Status: open

**Found** by `one_fault_of_each_kind_of_machine_disk_and_network_breaks_no_promise`, in its only run with five nodes and the clients on two cores. `resubmission-is-safe` broke in 1 of 8,425 checks, and every other promise held.
Another fault run had one `undated` answer that broke the same promise, on 32 cores at a load average of 250.

After a blackout, node 2 caught up at about 13.7 s. A payment from before 6.7 s was sent to it again at 17.7 s. That call waited through several elections, and got `undated` at 24.8 s. The judge excuses that answer only within 2 s of a start, or after a pause.
The answer is true, and names the hash, so nothing is paid twice.

**Cause.** Not established. A node dates a request from the earliest time at which it could have lain unread, so a starved one may have dated this back into its first 2 s. 0.4.0 has the same rule, and was not run for comparison. The test and its judge are unchanged.
