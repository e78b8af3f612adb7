# A wrong store was repaired with its own file, for ever

The state tester put a wrong value in a file that the store shares with the genesis. A scan condemned the store, and the node then rejected a copy every second.

The pool took any of the node's own files that had a wanted name, and kept it after a rejection.
After a wrong root the pool is now emptied, and takes nothing from the node's folders. The genesis's parts are replaced by the fetched ones. Other failures of the check keep the pool.

**Test:** `a_wrong_file_that_is_also_the_genesis_is_not_used_for_its_own_repair`. It was seen to fail on 0.5.0, but there for the wrong balance of W23. Only the tester's script was seen to fail with just this fix left out.
**Cost:** after a wrong root the whole state is fetched again, even if the donor was at fault, and needs room beside the genesis.
