# A lost member's attached volume is ignored if a log ends later
Status: fixed

**Found by** the recovery tester, a model. The volume had the only old blocks. No alarm asked to keep it, and once it was detached up to 296 receipts were on no node.

**Cause.** It became a former volume only if it *ended* past the node's log.

**Fix.** Every attached volume of a named member is noted, before the node takes the order. The node restarts once, so that `archive-moving` stands before it serves.

**Test.** `an_attached_volume_gives_its_old_blocks_though_a_log_ends_later`.

**Cost.** Where all members' folders share a volume, every survivor restarts once in a forced start, and then reads its own archive through.
