# The test of a period's syncs needed its traced node to keep the lead
Status: fixed, in the test

**Found by** one failure of `a_period_is_durable_in_the_archive_with_its_folders_before_the_log_drops_it` on a very busy machine. On one core with 30 busy loops, the second of two runs had no period after 2,143 blocks.

**Cause.** Periods follow the leader's segments, and only node 1 had small ones. `strace` slows that node, and after 25 s it handed over, as it should. The next leader's first period was further away than the test's 5,000 payments.

**Fix.** Every node has small segments. The payments, the limit and the assertions are the same. It also passes with the lead moved to another node.
