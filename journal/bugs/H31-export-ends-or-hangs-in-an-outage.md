# H31: `export --follow` ended in an outage, and was silent after a restore
Status: fixed

**Found by** the record and user testers. Started while its node recovered, it exited 1. After `restore --to-block` it said nothing, and exported nothing.

**Cause.** Its first call was never repeated. And it took every `null` for a block that was yet to come.

**Fix.** The first call is as patient as the others. On `null`, the export asks for its last block again, and stops if that is gone or differs.
Reading that code showed that a block and its receipts could come from two chains, if a restore fell between the calls. They are now compared. That has no test.

**Test**, seen to fail first: `a_following_export_waits_for_its_node_and_stops_once_its_last_block_is_given_up`.

**Cost.** One more call for each second with no block.
