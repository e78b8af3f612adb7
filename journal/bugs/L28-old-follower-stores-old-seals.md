# L28: an old `backup --follow` stored seals that were not the cluster's

Status: fixed

**Found by** the backup tester, with the next version's build. After one bit flipped, every later run failed.

**Cause.** The version was checked after the copy. A seal was encoded again without its new field, and the new executable adopted what was left over.

**Fix.** The version is checked before each attempt. Since it may rise during one, a seal that does not encode to the bytes that came is refused too.

**Test.** `a_seal_with_a_field_that_is_unknown_is_refused` in `crates/archive/src/backup/protocol.rs`.
