# X7: a payment shaped like a log record kept a node down
Status: partly fixed

**Found by** the tester of known bugs, a model. The journal had admitted a milder form.

**How it showed.** A payment's data held 2,000 guesses at a log record of a far later entry. After one flipped bit in the header of the record
around it, the node believed that its log had reached that entry, and never came back.

**Cause.** Past a lost header the remains are searched byte by byte. What is found there was in doubt when it was copied, but not when
it was counted in the claim, or described to peers.

**A first fix lost receipts.** It dropped records in doubt unless they led to the very end of the file, and argued that this was safe because the disk then counted as empty.
The mending tester, a model, broke it with one old header and a short last write. Beside a minority of old disks that disk was the only holder of a receipt, and its sound
record was deleted. It also made a cluster wait that 0.3.0 started. It is undone.

**Fix.** A record in doubt counts until it is refuted. When the claim cannot be met, the node asks its peers for the entries at each lost header, and lays them at that offset. A record whose very
bytes lie inside one of them is forgotten (`Remains::refute`), and the disk counts as empty, since its true end is unreadable.

If no peer has the block, as when it never committed, the members that have recovered can still speak. If they are a majority, nothing better than their best log has committed, so any better record in doubt is forgotten too
(`Remains::forget_doubts_past`). A node therefore always comes back beside a running cluster.

**Still open.** In a cold start no member has recovered. The same bytes could be a true record whose other holders have old disks, which is the first fix's loss. So the cluster waits, and `resume --lost` ends that without losing a receipt.
The expected failure is `bytes_that_are_shaped_like_a_record_claim_nothing_if_no_peer_has_their_block`. Only a secret in each header would tell the two apart, and these were weighed and not built:

- In the header's checksum. Every record of a segment then depends on one more place that can be damaged, and the checksum is the same in every release and in the tools that read logs.
- In the header's spare bits. There are under 16, and one payment holds thousands of guesses.
- Searching each block for such bytes as it is written. That is on every payment's path, and a client can make it cost a checksum for each byte.
- Refusing a record whose term or index is too far ahead. A client can as well shape the very next entry, as the expected failure does.

**Tests.** `a_node_that_loses_the_header_around_it_comes_back`, on real nodes, fails on 0.3.0. `bytes_that_are_shaped_like_a_record_claim_nothing_once_a_peer_shows_their_block` checks that a rival block refutes nothing, and
`its_node_comes_back_beside_a_majority_that_runs` failed before the second rule, and `members_that_have_not_recovered_refute_nothing` holds it to its bound.
`sound_records_between_a_lost_header_and_a_short_write_are_all_kept` is the first fix's loss. `shaped-payment-keeps-node-down` exits 0, also `cold` and its control, and so do all modes of `mending-1-bad-sector-and-short-write`.

**Cost.** While a claim cannot be met, each attempt asks each peer for up to eight more runs of entries. No format changed.

**A salt in each segment's name was weighed for 0.5.0, and not built.** It adds no place to be damaged. But it is a second format of segments, which every reader, repair and copy between nodes must know, and older segments keep the fault.
That is neither small nor safe, for a wait that needs a hostile payment, a lost header and a cold start together, and that one command ends with no loss.
