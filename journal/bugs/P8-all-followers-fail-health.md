# P8: with every follower's store hung, all fail `/health` together
Status: no bug

Nothing was changed for it. A second model, which wrote none of the API, ran the script again and agreed: every 503 was true, and is what the manual promises.

**Found by** the tester of known bugs, who asked why lag has no cap like that for starved followers, of which at most two fail.

**Evidence.** The script hangs the volume of all four followers' stores, under load. It exits 1, since all four then say that they are over 250 entries behind.
- The answer is true and useful. A payment through such a follower ended with error 4 after 10 s, while the leader passed `/health` and gave 17,530 receipts. With a cap, a balancer would go on sending clients to followers that cannot serve them.
- A starved follower is capped because it still serves, only late. One that applies nothing does not.
- Followers that are merely slow did not show it: with `gp3` disks and a 256 KiB cache, the best follower was at most 7 entries behind, in 234 rounds of checks.

Under real overload [two followers at a time fell that far behind](H-balancer-cuts-sockets-of-live-nodes.md), for up to 3 s.

**Tests.** `server::health_names_what_is_wrong` and `stale::a_node_that_stops_applying_blocks_…` in `crates/rpc/tests/api` hold a node to this answer.
