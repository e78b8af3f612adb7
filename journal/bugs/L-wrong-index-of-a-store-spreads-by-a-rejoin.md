# A wrong bit in one store's index or filter spread by a rejoin, and reached the chain

**Found by** the tester of the core, with one bit on one node that was wrong before its checksum was made. An emptied node copied that file. As leader and checker the two then agreed:
a payment of 1 wei turned a balance of 10^18 into 1 on every node, with no alarm. With the bit in a filter, a resent payment was applied twice.

**Cause.** A copy was checked against the state root, which covers what a scan gives. A look-up also goes by prefixes, fences and filters, of which only the checksums were tested. `verify` passed such a store, and the node's own scan called it right.

**Fix.** `findable.rs` reads each part, and compares all three with its entries. A copy's check, `verify` and a node's own scan call it. So does an import, since every node gets the same genesis files.
Testing the fences in memory during the scan would save a read, but a node with little memory keeps only some of them, and a filter would be read again for each of a scan's tasks.

**Tests.** `a_wrong_bit_behind_a_right_checksum_fails_the_check_or_changes_no_look_up` was seen to fail first. `a_wrong_index_of_pages_fails_verify_and_is_repaired` has real nodes.

The script with the filter now cannot tell, since no node will keep a copy of that file.

**Cost.** Each of those checks reads the state twice. Nothing on a payment's path changes.

**Left.** A store that an earlier release copied may have such a bit. `verify` now finds it.
