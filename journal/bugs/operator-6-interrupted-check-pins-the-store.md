# operator-6: an interrupted check pinned a store's files
Status: fixed

Found by the second tester of the operator's tools. After Ctrl-C on `replay`, the scratch folders' hard links kept old files as the node merged them away.

**Cause.** Only the check itself, or the next one, removed them.

**Fix.** A node removes them at its start, and `backup` in its folder, while they hold the lock. That covers a check that was killed, too.

**Test.** `a_node_clears_what_an_interrupted_check_left` in `operator/restores.rs` failed without the fix. The script and its control exit 0.

**Cost.** None.
