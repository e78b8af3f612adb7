# A forced start could not read an archive whose key was being changed
Status: fixed

**Found by** the archive tester. `resume --lost` refused a sound former archive as "encrypted with another key". The way on that it named gave up 265 of 435 archived receipts.

**Cause.** A node notes each key that it has used, but only the copying from former archives tried them. Cold and forced starts opened every place with the present key.

**Fix.** Former archives, former volumes and lost members' volumes are opened with whichever noted key fits their heads. If none fits and a key's file cannot be read, the refusal names that file.
The key is chosen at the first read. To choose it on opening would let a former archive that hangs hold up the reading of the others, or an order that names it as lost.

**Test.** `a_forced_start_reads_a_former_archive_with_the_key_that_it_had`, in `crates/cli/tests/rejoin/holders.rs`.

**Cost.** Their heads are read once more.
