# A place's life, drawn from a seed

`crates/archive/tests/archive/story.rs` runs the real upkeep, thinning and backup on storage that gives empty listings, false 404s, errors, lost replies and repeats. After each step, a backup and a history that was given up must still give all that they once did. CI runs 12 seeds.

On 0.5.0 four of those fail: three for a backup that thinning has stripped, and one for a checkpoint of the history that was given up. None finds a backup that deletes its own checkpoints, which `backup_faults.rs` does. Seeds 0 to 59 pass now.

It is a beginning. Its chain is made up, so it has no index, ledger, `verify` or `restore`. No stored byte is harmed, no loss is accepted, and no archive is replaced.
