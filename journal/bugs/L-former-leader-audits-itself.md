# L: a former leader audited its own wrong block
Status: fixed

**Found by** the core tester. A leader's store had one wrong value with sound checksums, which a call only read, so a contract paid 18 ether for 1,000 wei. The follower whose turn it was restarted, and leadership moved.
The late turn went to the block's maker, which agreed with itself: no halt, and no alarm. Asked for a second opinion, it had the sound finder declared damaged.

**Cause.** Turns and questions went to any follower, which left out only the present leader.

**Fix.** A node notes each term that it leads, in `data/led`. It never answers that a block of such a term is sound. When it gets the turn at one, it tells the others which blocks are its own, and they go to its substitutes (`makers.rs`).

**Weighed and not built.**

- Two agreeing answers before a finder is damaged. That leaves the turn itself, and four nodes may not have two more followers.
- Noting block numbers and not terms. A leader that crashes does not know its last block.
- Falling silent, as an absent follower does. If leadership goes round, every follower is then silent.

**Tests.** `a_former_leaders_turn_at_its_own_block_goes_to_another` and `a_former_leader_is_no_second_opinion_on_its_own_block`, in `crates/audit/tests/rotation.rs`, fail without the note. Both modes of the tester's script exit 0, and so does its control.

**Cost.** One small file, written beside the first block of a term and not before it, so that a failover waits for no more syncs. A leader that loses power in those milliseconds, or whose file is damaged, may still get such a turn.
A former leader reads a block's term from the log until it has met a later one. Nothing is added to a payment's path.
