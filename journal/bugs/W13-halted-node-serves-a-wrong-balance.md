# A halted node went on serving state that it knew to be wrong
Status: fixed

**Seen.** All five halted nodes gave a balance of 1,001, where replay gives 1.

| Option | Verdict |
|---|---|
| Refuse every `eth_` call, as a damaged node does | Simplest, but a bank needs the sound history most just then |
| Let `latest` mean the block before the wrong one | The head would go back, and a receipted payment would look unmade, which invites a second |
| **Refuse what names the wrong block or a later one** | Chosen. `Api::vouch`, at the seven places where a number, a hash, a poll, a feed or a commit becomes a block |

**What the report did not have.** A halt kept only the *highest* block that was found wrong. Followers audit different blocks at once, so the guard would have served the earlier ones, and a backup would have let `restore` keep them.
A halt now keeps the first, for readers, and the last, for `clear-halt`. And a payment that is still waiting when the halt comes gets error 4, not its receipt.
A node that was away when the halt began catches up on one link and hears of the halt on another, in either order. So it now serves only once the leader or a majority has told it their record. That race was found by reading, and not seen.

**Cost.** One read lock for each payment, and three bytes a second to each peer. The trace of the wrong block was right, and is refused too; `replay` shows the same difference.

**What remains.** What was served before the audit found the block: [L19](L19-wrong-block-goes-unnoticed.md). The audit stops at a halt, so an earlier block may be wrong unknown to any node.

**Tests.** `no_node_serves_the_wrong_block_or_a_later_one_until_the_halt_is_cleared` fails on 0.4.0. `rpc/tests/api/halts.rs` tries the methods, tags, filters and subscriptions.
`a_corrupt_leader_halts_the_cluster_until_an_operator_clears_it` traced the wrong block in the halt and after it, and now only after it.
