# On a cluster that trims, a halt did not move back to the wrong block
Status: partly fixed

**Found by** the core tester, on five nodes with an archive and `audit_share` under 1. A leader's store had a wrong balance. `clear-halt --check-root` halted 21 blocks later, and all nodes went on serving the wrong block.

**Cause.** In a halt no old value is believed, and the audit's history begins with the node's own log. So one key that was last written before that, such as any new payee's, left its whole block unchecked.

**Fix.** For such a key the check takes the block's own word, and checks all the rest. A difference is then real, whether that word is true or not.
With no difference the block still counts as unchecked. Otherwise a follower with a shorter log would contradict one with a longer, which would leave as damaged.
A later block's word is not taken, since a wrong one would put the blame on a sound block.

**Test**, seen to fail without the fix: `in_a_halt_a_block_with_keys_from_before_the_log_can_be_found_wrong_but_not_right`.

**What is left** is the tester's own case: the fault is that very old value. No node has the true one any more. `replay` on a backup finds the block.
`in_a_halt_a_wrong_old_value_from_before_the_log_is_found` is expected to fail.

| Not built, by reasoning | Why |
|---|---|
| Search the archive's blocks | It helps only for keys that some block wrote. The tester's had its genesis value, and that state is dropped |
| Read an archive's checkpoint | It has no index, so each follower would have to restore it and apply the blocks since. That is `replay` |
| Halt at the first block that cannot be checked | That is nearly every block. The alarm would call a sound one wrong, and a restore to before it would lose sound payments |
| Blame a block whose key's sum is off | Many keys share a sum, and sums may have been made again since |

**Cost.** In a halt, followers execute blocks that they used to pass over.
