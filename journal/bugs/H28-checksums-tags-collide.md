# Another key's checksum disputed a right value

The state tester reasoned that 32-bit tags collide once in 600 million cold reads. It was not seen on a cluster. A planted checksum showed the effect: a right value was disputed, which on a trimmed node costs an error and a scan.

A key with a checksum was never compared with the sums. The second look at a dispute now asks them, and they come first. A node with no sums still asks its log.

**Test:** `the_sums_overrule_the_checksum_of_another_key_with_the_same_tag`. **Cost:** a bucket's read, in a dispute only.
