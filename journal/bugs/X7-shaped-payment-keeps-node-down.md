# X7: a payment shaped like a log record kept a node down
Status: fixed

**Found by** the tester of known bugs, a model. The journal had admitted a milder form.

**How it showed.** A payment's data held 2,000 guesses at a log record of a far later entry. After one flipped bit in the header of the record
around it, the node believed that its log had reached that entry, and never came back.

**Cause.** Past a lost header the remains are searched byte by byte. What is found there was in doubt when it was copied, but not when
it was counted in the claim, or described to peers.

**Fix.** A record in doubt is kept only up to an entry that is proven: by the commit mark, by a record that is not in doubt, or by one that ends
exactly where the file does. A block ends with its parent's hash, its root and its own hash, so a client's bytes cannot end there. Dropping
the rest is safe because of L3: a segment that does not end in a proven record makes the disk count as empty.

The report proposed a secret in each header's checksum. That needs a second format of segment, and helps no segment that is already written.

What is left: a forged record that ends exactly where a torn write was cut, under a lost header.

**Test.** `bytes_of_the_last_block_that_are_shaped_like_a_record_claim_nothing` failed before the fix. `shaped-payment-keeps-node-down` exits 0, also `cold` and its control.

**Cost.** A disk with both a lost header and a torn last write now counts as empty, and gives peers only the entries up to its mark. No format changed.
