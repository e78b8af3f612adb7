# W20: after a fork, programs used the genesis's precompiles
Status: fixed

**Found by** the public tester, from reports of reth and Kaia. After `set-rules --fork osaka`, each call to `P256VERIFY` with a new length retired a program, and 64 ended all programs. If early calls named the address in an access list, later ones were charged 2,500 gas too much, and their block was withdrawn.

**Cause.** The tracer read `spec.fork`. The genesis's settings and a block's had one type, so nothing showed that this was the wrong one.

**Fix.** `ChainSpec` hides its fork, base fee and gas limit. `ChainSpec::under` gives a `BlockSpec`, which shows them. The compiler found one more such read, in the conformance rig's digests. A retired program is also no longer traced, and logged, again and again.

**Getting programs back.** `clear-halt --revive-programs` empties the list, at version 6. Lists merge by union, so a node's memory or a backup's notes would have refilled it. The list therefore keeps its last revival, and drops those paths from any older list.
It is refused until the sweep has ended, since an empty list would end the search for wrong blocks. Nothing revives programs by itself: the list does not say which bug retired each.

**Tests.** `programs_know_the_precompiles_of_their_blocks_fork_whatever_the_genesis_had` was seen to fail first. `a_revived_program_serves_on_every_node_until_it_is_found_wrong_again` tests the new order.

**Cost.** One more command in the log, and one more field in the cluster's state.
