# A ledger's life, drawn from a seed

`crates/node/src/archiving/story/` runs the real log, store, index, upkeep, `backup`, `verify` and `restore` on storage that errs and loses things, against a model. Its `mod.rs` lists what must hold after each step.

```sh
FOREWARN_STORY_SEEDS=0..1000 cargo test -p forewarn-node --lib story
```

`crates/archive/tests/archive/story.rs` came first, and stays. Its chain is made up, so it is the one with withdrawn blocks and a history that was given up under the cluster's own name.
