# H5: a node asked one bad or near donor for ever

Status: fixed

**Found by** the storage and recovery testers. A node asked one unsound donor 346 times, and the cluster waited for it. Peers 20 ms away were never asked while a near one answered.

**Cause.** Every attempt was the same. A search ended 50 ms after the first follower's answer, and the first of its list was always taken.

**Fix.** `donor::Turns` counts the attempts with each donor, and takes the one with the fewest. After the first attempt a search waits for every peer. A repair of the log goes on
to the distant peers once the near ones have failed, and mending always asks all.

**Tests.** `a_donor_that_fails_is_passed_over` and `distant_donors_are_asked_when_the_near_one_fails`, in `crates/cli/tests/recovery/waits.rs`. Both fail on 0.3.0. All four scripts exit 0.

**Cost.** A second attempt waits up to 2 s for a hung peer. A donor still does not learn from an asker that its file is unsound: its own scrub finds that.
