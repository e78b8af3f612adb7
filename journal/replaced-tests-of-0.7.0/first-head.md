# The wait for an archive's first head

`archive_all`, in `crates/cli/tests/disasters/mod.rs`, waits until `restore` can read an archive's head, and from then on demands that it always can. It allowed only for no head at all.
But a head is written for periods alone too, as in 0.6.0, and learns of the first checkpoint a moment after the cluster has confirmed it. One run looked in that moment, and got "it has no checkpoint yet".

That answer is now allowed before the first head with a checkpoint, and still fails the test after it. The limit of the wait, and the block that the head must reach, are the same. A model that did not write the change checked it, and asked for the assertion that a head never vanishes.
It also found that trimming does not wait for that head, which is now a known issue.
