# H: a follower that had lost only its link for transactions passed `/health`
Status: fixed

**Found by** following a lead of the third clients tester. A firewall dropped one of a follower's twelve connections to the leader, and new ones. In 4 of 14 rounds its payments failed while `/health` was 200.

**Cause.** Health looked only at consensus, which has connections of its own.

**Fix.** `/health` fails while that link is down. A silent one is found within 2 s.

**Test.** A case of `server::health_names_what_is_wrong` in `crates/rpc/tests/api`, covers the answer. `a_follower_that_has_lost_only_its_link_for_transactions_fails_health`, in `crates/cli/tests/unreadable.rs`, covers the look at the link, on a real node. Each fails with its half of the fix taken out.

**Cost.** None.
