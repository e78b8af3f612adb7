# A starved node called a late repeat `undated`
Status: partly fixed

**Found** by `one_fault_of_each_kind_of_machine_disk_and_network_breaks_no_promise` on two cores. `resubmission-is-safe` broke in 1 of 8,425 checks: a payment was sent again 4 s after its node had caught up, and got `undated`.
The answer is true, and names the hash, so nothing is paid twice. That run's record was not kept.

**Cause.** A node dated bytes from when it last knew their socket to be empty. A build that logged each date of over 1 s ran the same test five times on two cores:

| Beside it on those cores | Result |
|---|---|
| Nothing | Only starts, stops and the injector's pauses gave old dates |
| Three busy loops | Four reads were dated 3 to 14 s back, though the server's beat was on time |
| Two more such runs | One of the three broke the promise, in 1 of 8,712 checks |

In that one, a node answered calls from 36.1, 37.1 and 38.3 s together at 39.6 s, with no fault injected there. At about that time the log has a server that had not beaten for 3.8 s. The last call came 3.6 s after its block, and was dated from the start of the hold-up.

**Wrong guesses.** That hold-ups of 150 ms chain into one that reaches back to the start: the chains that were seen added under a second. And that the node was stopping, since the beat ends then: it was not.

**Fix.** When a date is over 150 ms old, the node asks the kernel when the connection's last bytes came (`TCP_INFO`). That dates the request which those bytes end, whatever made the first date old.
It costs a look at the clock for each read, and a system call for a late one.

| Rejected by reasoning | Why |
|---|---|
| Excuse starvation in the judge | It cannot see it, and would excuse every `undated` |
| Timestamps on each packet | They cost on every read, and TCP keeps only the last one of the packets that it merges |

**What is left,** since a date that is too late gives a second success:

| Still `undated` | Because |
|---|---|
| A request with others behind it in the socket | The kernel has only the last one's time |
| One behind 16 KiB or more | [A full socket may have kept it at the client](P9-repeats-get-neither-answer.md) |
| One that came within 150 ms of the hold-up's end, unless another shows that the kernel ran after the 2 s | A machine that was frozen whole receives old packets just then |

So the fault run can still draw this on two cores, in a much shorter part of a hold-up. Its judge is unchanged.

**Test,** seen to fail first: `a_late_repeat_gets_its_original_answer_from_a_node_that_was_held_up_since_the_commit` in `crates/cli/tests/recovery/repeats.rs`.
