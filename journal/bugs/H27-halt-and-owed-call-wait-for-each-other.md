# A halted cluster never returned from a forced start
Status: fixed, before any release

**Found by** the core tester, a model. Before `finalize-upgrade`, a `disallow` was given in a halt, the power failed, and the start was forced. The nodes served nobody, and `clear-halt` found no leader.

**Cause.** After a forced start, clients wait until every owed system call is in a block. A halted cluster makes no block, and `clear-halt` needs a leader that serves.

**Fix.** In a halt that wait is lifted, at either version. No payment is taken then anyway. It returns with the clearing, until the call is in a block.

**Test.** `in_a_halt_clients_wait_for_orders_to_be_put_back_but_not_for_a_block`. Only the tester's script ran it on real nodes.

**Cost.** None.
