# With one follower down and one link cut, some blocks were never audited
Status: fixed

**Found by** the core tester. The audit stayed at block 486 on every node while the head reached 11,654. Its alarm came, with the wrong advice.

**Cause.** An absent follower's stripes were dealt out by position among those present. Two followers that could not reach each other counted differently, so some stripes were nobody's.

**Fix.** Each stripe has one order of substitutes on every node. The first that runs takes it, whatever the others believe.

**Test.** `every_block_is_somebodys_turn_whichever_followers_hear_each_other`, in `crates/audit/src/rotation/rota.rs`, failed without the fix.

**Cost.** While followers differ, a few blocks are audited twice.
