# L28: a flipped bit of the index was sealed into a volume or a backup
Status: fixed. What 0.5.0 has sealed cannot be mended in place

**Found by** the archive tester and the backup tester.

**How it showed.** One node's piece had a bad bit when its period was stored. Reads of that page failed for good, and a peer's new volume copied the damage.

**Cause.** The node read the piece as a plain file. A volume's owner is its own second reader, and a backup has none, so the bad bytes got a digest and a seal. A new volume took the first peer's seals.

**Fix.** The node checks the very pages that it returns, and takes the length from the header. A failure has the piece made again. A new volume takes the seal that most archives have. An outvoted volume gives nothing to a backup or a log, and its node does not trim.
By reading, the other sources already pass their checks: entries by the log's checksums, state by the store's and by its root, and archived objects by their digests.

My first fix checked the header with the other pages' seed, so that nothing could be archived.

**Tests.** `a_flipped_bit_of_the_index_does_not_reach_a_volume` and `a_new_volume_takes_the_seals_that_most_others_have`.

**Cost.** A CRC of each page that is stored. A copy walks each distinct chain of seals, where it walked one.

**Old data.** Later seals include the bad digest. The volume has the alarm `archive-damaged`, and must be emptied, after which its peers fill it.
