# H30: a replica with a full disk passed `/health` while 4 s late
Status: not reproduced

**Seen** once in 0.5.0, by the tester who wrote the recorder.

**Tried** after [the other fixes](H30-healthy-replicas-fail-their-clients.md): a replica's disk was filled three times under five payments a second, with `/health` asked every 50 ms. It never passed while it lacked a receipted block. The alarm came first.

**A guess.** In 0.5.0 a source could be 2 s late and a replica 2 s behind that. A heartbeat now names the last block that is known to be committed, so the two no longer add up.
