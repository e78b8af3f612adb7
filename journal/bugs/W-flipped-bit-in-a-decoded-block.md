# A flipped bit in a decoded block was shown

**Symptom.** A block's hash is checked once, when it is decoded. It then stays in memory, for days on a quiet chain. A bit that flipped there reached receipts, events and old values, and before the block was applied, the store too.
All three tests of `crates/ledger/tests/flipped.rs` fail without the comparison.

| Option | Verdict |
|---|---|
| Decode again for each use, or keep one checksum a block | Rejected, reasoned: a whole block's work for one receipt |
| Scrub the blocks in the background | Rejected: it finds the fault after the client |
| **32 bits for each transaction, each write and the header** | Built. A reader pays only for what it shows |

The applier compares all of them first. A search that finds no write compares the two beside the gap, since a search that a damaged key misled ends there. A search for a hash that the index promised compares every transaction before it says no.

A mismatch ends the process. Reading the block again would serve that one client, but the node would go on with memory that it knows to be bad.

**What no node can tell** without doing everything twice: a flip while a block is being decoded or applied, or in a call or a reply under way. The tables that lead to recent blocks [are covered apart](flipped-bit-in-work-under-way.md).
