# W: a node that was cut off during a forced start answered from the given-up blocks as if it were current
Status: fixed

**Found by** the third clients tester. When its link returned, and before it stopped, it gave `pending` from those blocks, `null` for a receipted payment, and `nonce too low` for a payment that was made.

**Cause.** The gateway's link came back before consensus had found the conflict. A leader's head and a refusal's basis are bare numbers, and the node's own chain was long enough to seem to cover them.

**Fix.** Neither counts until the node has applied an entry of that leader's term, which shows that its chain is the leader's. A forced start's term is far above every lost one.
A hash beside each number was rejected: it changes two messages, and an old block's hash needs the disk.

**Test**, seen to fail without the wait: `a_leaders_block_numbers_count_only_once_an_entry_of_its_term_is_applied` in `crates/pipeline/tests/pipeline/driver.rs`. The tester's script exits 0.

**Cost.** After a failover, a current read or a repeat waits until its node has applied the term's first entry.
