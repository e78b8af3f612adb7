# A node restarted again and again on a store that it had found wrong

**Found by** the independent recorder, with `wrong-store` planted and payments going on. The faulty node restarted every 3 to 5 s, never copied a store, and failed `verify` at the end.
Its clients got errors, and no wrong value. A block that it made as leader was withdrawn.

**Cause.** A node asks for a peer's store by removing its own manifest. But the store saves every second, and once more as it closes, and each save wrote the manifest again.
The tests of this repair make few payments, so their stores had nothing to save.

**Fix.** A condemned store saves nothing, as after a failed sync. The order matters: it waits for a save that is under way, and only then is the manifest removed.
A file of its own to mark the store was the other option. That needs free space, and a reader in every start.

**Test.** `a_condemned_store_writes_no_manifest_again`, which failed before.
