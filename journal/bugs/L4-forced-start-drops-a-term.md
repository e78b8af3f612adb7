# L4: one flipped bit at the end of a term cost the whole next term

Status: fixed

**Found by** the recovery tester. The only holder of a term had a bit flipped in the last entry of the term before. It said that no member had a sound copy, though four had, and the forced start that it advised dropped 30 of 30 receipts.

**Cause.** Pieces of logs were known to fit only if they shared a term. A peer's copy of a term's last entry could be from a dead branch, so it was never used, and "not known to fit" was reported as "no copy".

**Fix.** `Claim::joints` lists the entries that could close such a gap, and the disk decides between them:

- The next record's header gives the term of the entry before it, and a term and an index name an entry. The step took the two high bytes of `place`, which no write had needed, so the layout and its checksums stay.
  It is kept modulo 65,535, so only a rival from a forced history could be mistaken, once in that many times, and then only if nothing is left of the record.
- Where an earlier release wrote that header, the damaged record is the entry's if two of its length, its checksum and its body agree. If they do not, and no header is lost, it is not.
- If too little is left for that, a block fits if the next sound block names it as its parent.
- Otherwise the node waits, says that it cannot tell, and gives up nothing, even by force. That takes a blank or a list of members whose header and body are both gone, while the next record is sound and is an earlier release's.

A node that sees the gap in another's remains waits for that node to decide. The core tester showed the same mistake in another place: a node whose store stood in the damage, just before a dead term, took an entry that never was for committed, and waited for ever. With the joint its own history is known, so that ends too (`damage_at_the_stores_position_is_repaired_though_a_dead_term_follows_it`, in `waits.rs`).

Taking an unproven blank by force was considered, as it holds no payment. But two logs could then share an entry and differ before it, which all else relies on.

**Tests.** In `crates/cli/tests/recovery/forced.rs`: a flipped bit in a block, one in a blank's header, a block that is zeroed, and a blank that is zeroed. All four fail on 0.3.0. The script loses 0 of 30, with no forced start.

Those four run on logs as earlier releases wrote them. `a_destroyed_no_op_at_a_terms_end_is_repaired` failed until headers had the step, and `a_record_tells_a_copy_of_the_destroyed_entry_before_it_from_a_rival`, in the log's tests, tries each term.

**What no fix can reach.** In a log that an earlier release wrote, two histories that differ only in the term of a destroyed blank leave the same bytes. That wait stays for the first cold start after the upgrade, and ends for good once a second node has the term.

**Cost.** Two bytes of each header that were 0 are now set, so an earlier release could take damage in such a log for a torn write. The upgrade could not be undone anyway. The simulation has no bytes, and still lets such a node wait.
