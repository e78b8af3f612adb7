# L5: a forced start gave entries up after any failed attempt

Status: fixed

**Found by** the recovery tester. With no room on the one surviving holder, `resume --lost` dropped 38 of 60 receipts that it could read. With two holders that
were still mending each other, it dropped 24.

**Cause.** `Mender::mend` gave up whenever an attempt under force had not moved the log's end, and never looked at why. A broken call, a failed read or write, and a
peer that could not yet vouch for a record all passed for "no copy".

**Fix.** An attempt now either fails, and proves nothing, or succeeds in coming as far as there are sound copies. Only the second can lead to giving up.

- A donor answers with no entries only if its copy fails its checksum. Every other error is sent as an error. The node's own copy is judged by the same function.
- A donor whose log has not reached the entry cannot vouch for a record that follows a lost header, so its "none" counts as "not yet". That cannot
  deadlock: such a donor waits for an earlier entry, which it either gets or gives up.
- The search waits for every peer, so a distant member is not taken for absent.
- `resume --lost` used to return at once if any node led. It now gives the order to nodes whose alarm asks for it.

The core tester lost 30 of 30 receipts by a third trigger, one reset connection. That script now loses none.

**Tests.** In `crates/cli/tests/recovery/forced.rs`: `a_full_disk_is_no_reason_to_give_entries_up`, `a_member_that_is_still_repairing_is_waited_for` and
`the_order_reaches_a_node_that_asks_for_it_while_the_rest_go_on`. All three fail on 0.3.0. Both modes of the script lose 0 of 60.

**Cost.** A forced start waits for a member whose reads keep failing, until the operator stops and names it. A round of mending waits up to 2 s for a hung peer.
