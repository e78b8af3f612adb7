# A value that could not be decoded failed its reads for good

**Found by** the tester of the core, with a wrong bit in a balance's length, behind a right checksum. The node had no alarm, and began no repair.

**Cause.** A client's read goes by bucket, where a value no longer knows its file. So the failure was a plain error, and not damage.

**Fix.** Such a failure asks for a scan, which names the file, and the usual repair follows. Decoding each value as it is gathered would name the file at once, but witnesses only hash most of them.

At first only a client's read or a refusal asked for it. The store now notes the failure itself, so a hint's read or a check's does too.

**Tests:** `a_value_that_cannot_be_decoded_is_repaired`, and `a_value_that_does_not_decode_is_noted_by_any_read_of_its_bucket`.
A test with real nodes and only a hint's read passed without the change too, since that hint read the key alone, which names the file. It was dropped.

**Cost.** Those reads fail until the scan has reached that page.
