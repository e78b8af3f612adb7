# On a cluster that trims, a halt did not move back to the wrong block
Status: partly fixed

**Found by** the core tester, on five nodes with an archive and `audit_share` under 1. A leader's store had a wrong balance. `clear-halt --check-root` halted 21 blocks later, and all nodes went on serving the wrong block.

**Cause.** In a halt no old value is believed, and the audit's history begins with the node's own log. So one key that was last written before that, such as any new payee's, left its whole block unchecked.

**Fix.** For such a key the check takes the block's own word, and checks all the rest. A difference is then real, whether that word is true or not.
With no difference the block still counts as unchecked. Otherwise a follower with a shorter log would contradict one with a longer, which would leave as damaged.
A later block's word is not taken, since a wrong one would put the blame on a sound block.

**Test**, seen to fail without the fix: `in_a_halt_a_block_with_keys_from_before_the_log_can_be_found_wrong_but_not_right`.

**The first fix left two holes,** which another tester found.

| Hole | Cause | Fix | Test, seen to fail without it |
|---|---|---|---|
| A block stayed wholly unchecked if it only *read* such a key, and a later block wrote it | Only that later block has a word for the value | Its old values are compared with the writes before them, which needs no execution | `in_a_halt_a_block_that_only_reads_a_key_from_before_the_log_has_its_old_values_checked` |
| The check waited 30 s for each block between the log's base and its first lattice, up to an hour | The search for a lattice went past the base. The archive's refusal looked like an error that may pass. So did that of an old block's hash | A failed read from before the node's history is final, and the block counts as unchecked unless its execution differs | `a_check_that_needs_a_block_from_before_the_log_ends_in_doubt_and_is_not_tried_again` |

The execution of the first kind of block is still unchecked from that read on, and so are the roots of the second.

**What is left** besides is the tester's own case: the fault is that very old value. No node has the true one any more. `replay` on a backup finds the block.
`in_a_halt_a_wrong_old_value_from_before_the_log_is_found` is expected to fail.

| Not built, by reasoning | Why |
|---|---|
| Search the archive's blocks | It helps only for keys that some block wrote. The tester's had its genesis value, and that state is dropped |
| Read an archive's checkpoint | It has no index, so each follower would have to restore it and apply the blocks since. That is `replay` |
| Halt at the first block that cannot be checked | That is nearly every block. The alarm would call a sound one wrong, and a restore to before it would lose sound payments |
| Refuse reads of the blocks that cannot be checked, and name none as wrong | No node calls them right: they are served as every block is that `audit_share` left out. Refusing would end nearly all reads of history in any halt |
| Blame a block whose key's sum is off | Many keys share a sum, and sums may have been made again since |

**Cost.** In a halt, followers execute blocks that they used to pass over.
