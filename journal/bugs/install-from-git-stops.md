# The manual's install from a git URL could not build

**Symptom.** `cargo install --locked --git URL forewarn`, as the manual gave it, stopped after 37 s with `run cargo in the source's folder`.

**Cause.** [The build's guard](P10-build-loses-the-allocators-flag.md) refuses an allocator that lacks its flag, and the flag is in `.cargo/config.toml`. With `--git`, cargo reads no such file of the project. No check ran the manual's line.

| Option | Verdict |
|---|---|
| Drop the guard | Rejected: that executable would pass its memory bound in silence |
| Compile mimalloc's source in `crates/heap`'s own build script, with the flag | Not tried. The plain command would work, and the guard and `.cargo/config.toml` could go. It means copying the other flags from `libmimalloc-sys`, and measuring memory again |
| **Give the two variables in the manual's command** | Done |

**Test.** `scripts/test-packaging` runs the guard with the variables that it finds in the manual's command. It failed on the old page.
