# A forced start from an old `operator/` passed over a member that had been added since
Status: fixed

**Found by** the tester of the operator's tools, a model, as a lead, and then reproduced. Node 5 was added while two members were down. The start was forced from those two and an empty one, while node 5 was stopped. The command did not name it, and gave up 48 receipts that it held.

**Cause.** An archive's head listed the replicas, and not the members. No log that was left had the new list.

**Fix.** A head names the members, and is written again when one is added. The command asks those that no head knows as removed, as if its folder listed them. They are not put back.

**Test.** `the_members_of_all_heads_are_asked_but_for_those_that_any_knows_as_removed`, which covers only the list. A cluster test failed without the fix and passed 10 runs of 11 with it, and is left out. In the other run the emptied member refused the command for 90 s, and its reason was not kept. The test had waited for a head in only one of two archives.

**Cost.** One more head for each new member.

**Left open.** `add-node` does not wait for that head, and one that 0.5.0 wrote names no member.

`a_start_is_not_forced_past_a_later_member_though_the_head_names_no_members` is expected to fail for the second. The first has no test: it is a race between `add-node` and the head's writer, and no decision that a unit test can run differs once the command waits.
