# Two followers whose genesis shares their wrong value halt the cluster for a right block
Status: open

**Found by** reasoning about [the fix for withdrawals](two-wrong-followers-withdraw-a-right-block.md), and then shown by a unit test.

**Cause.** A follower compares each passed block's old values with its cache, and cannot wait for peers there. If one differs, it asks a second follower, which looks up the key's last write.
With none in the log it believes its genesis, though no scan has matched that with its root.

**A wrong guess.** A dropped genesis was thought to do the same. That follower gives no opinion: `a_follower_that_has_dropped_its_genesis_does_not_second_a_wrong_value`.

**Not tried.** The second follower could first scan its genesis, as it does for a client. That would delay a true halt by minutes for a large state.

**Test.** `two_followers_whose_genesis_shares_their_wrong_value_halt_for_no_right_block` is expected to fail.
