# A follower passed its memory bound in overload

Status: partly fixed

**Found** by `bench --scenario memory --only overload --nodes 5` on a swamped machine. Followers took 1,084-1,148 MiB beyond their cache in three runs, against a bound of 1,024.
An earlier build had 959 and 1,010, so [pacing](../paced-runs.md) was suspected. It parks jobs only at the leader, which stayed within the bound.
The API's budget was the second guess, but it never held much over 100 MiB.

An allocator that kept a stack for each 512 KiB showed what was live. This is one follower of a development build, in MiB:

| | Before the burst | Late in it | Idle afterwards |
|---|---|---|---|
| Resident | 826 | 1,325 | 1,141 |
| Allocated | 447 | 828 | 592 |
| Of that, hints' witnesses | 0 | 124 | 0 |
| The list of `Stranded` notices | 0 | 96 | 96 |

**Cause.** Nothing in a gateway's outbox may overtake its own forward, so hints and notices leave only once no forward waits. On a follower that lacks CPU, refused clients
send again as fast as forwards leave, and the line never ends. Hints and notices piled up behind it for the whole burst, though their calls had ended. No budget counted them. 0.4.0 has the same outbox.

**Fix.** Twice a second the outbox drops the hints and notices of calls that have ended. And it holds 64 MiB of hints at most. A further one goes with only its cost, so the leader does not wait for it.

| Other option | Why not |
|---|---|
| A limit of 32 MiB | It is less than a leader takes from one follower, so the test of that share no longer reached it |
| Let each item go once its own forward has | It would also get hints to the leader in overload. But it changes what the leader does there, and could not be measured in time |

**Tests.** `nothing_about_ended_calls_piles_up_behind_a_standing_line_of_forwards` and `hints_that_wait_to_be_sent_take_64_mib_at_most_and_each_call_still_gets_one`, in `pipeline/tests/pipeline/gateway.rs`, failed without the fix.

**Left.** The scenario still fails on that machine. With the fix it took 894 MiB after a warm-up of about 45 s (with the limit at 32 MiB), and 1,093 after one of about 100 s. So the fix's gain is not shown in the peak.
[Later runs](../scenarios-of-0.5.0.md#memory) took 1,036 there, and 952 with nine nodes on a quiet machine.

Followers begin the burst at up to 880 MiB, and it adds about 200. In the profile's steady load, resident memory went from 715 to 826 MiB in half a minute while allocations went from 403 to 447.
So much of it is probably the allocator's partly empty pages, as in [the earlier creep](../memory.md#a-creep-under-steady-load). That was not confirmed.

Hints, notices and recalls still wait for as long as forwards do.
