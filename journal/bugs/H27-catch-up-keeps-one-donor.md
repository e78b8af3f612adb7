# Emptied nodes keep asking a donor that has a hole
Status: fixed

**Found by** the reviewer of the tests, a model, in seed 5743 of `bases_on_bad_volumes_break_no_promise`. Two emptied nodes stayed at entry 62, and the forced start never committed.

**Cause.** The leader's log began later, so they restarted to copy. They always chose the donor whose log joined theirs, and that had lost entry 63. My first guess, that no node had a way past that entry, was wrong.

**Fix.** A catch-up takes donors in turn, as any other copy does.

**Test.** `emptied_nodes_turn_to_another_donor_when_the_one_that_suits_keeps_failing` runs that seed. It was not tried on real processes.

**Cost.** After two failures of each donor that suits, a node begins its log anew, and copies its history again.
