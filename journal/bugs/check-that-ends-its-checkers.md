# A check that exhausts its stack or the memory ends one follower after another
Status: open

**Found by** the review of known issues, by reading. No such transaction is known.

**Cause.** A check that panics votes against its block first. One that is killed casts no vote, so the leader gives the share to the next follower, and again when they return.

**Not built.** The leader could withdraw a block once several of its checkers have gone. But it cannot tell that from lost machines or a cut network, and a withdrawal has the maker examine itself and perhaps leave.

**Test.** `a_share_whose_every_checker_dies_without_a_word_has_its_block_withdrawn` is expected to fail.
