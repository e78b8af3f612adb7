# L17: a forced start took a rival branch, and kept no copy of what it cut

Status: fixed

**Found by** the project's own argument, and shown by the tester of known bugs. A block committed two terms after it was made. Of the survivors one held it, and one a blank of the term between. The forced start took the later term, and cut the block.

**Cause.** The best log holds every committed entry only if a holder of the committing term is heard. A forced start may hear none.

**Fix.** No rule can choose, since the same disks arise when nothing committed. So the forced start waits, names both nodes, and the operator stops and names one side. An end is not a rival if an entry of a later term is
known to be committed, which is the usual case of a deposed leader. The rule does not ask whether the lost are a majority, since old disks may make up the rest.

- Entries that give way to a forced history are first written to `data/log/given-up-TERM-INDEX.cut`, whether a leader, a copy or mending replaces them.
- `resume --lost` names the last block that it kept.

**Tests.** `the_operator_chooses_between_rival_ends_and_the_other_is_kept`, in `crates/cli/tests/recovery/forced.rs`, fails on 0.3.0. The old rule is the planted bug `ForceOfRival`, which a story of the simulation catches. The script exits 0, with the cluster waiting.

Storms now also end with the loss of a whole majority, or all but one of it, and the lost nodes then return (`simulation/src/storm/loss.rs`). One that knew of a commit that was given up must stop, and the rest must go on.

**Cost.** A forced start within about a second of an election may need the operator's choice.

**The simulation was eased by mistake.** A tester found that the wait for the operator's choice had doubled the time that a forced start may take, and that every old disk in the storms with notes had become a visible copy.
The limit and those storms are as they were, and storms with visible copies run beside them.
The simulated operator also cut every rival log after checking only one pair. It now does only what an operator can: for each alarm it checks that the question is needed, stops and names the nodes of one end, and
starts them again later with their disks untouched. And the search for a planted hasty force, which had moved to the storms with a loss, runs on the plain forced storms again too.
