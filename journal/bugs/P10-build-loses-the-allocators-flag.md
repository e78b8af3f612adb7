# P10: a build from outside the source's folder lost the memory bound
Status: fixed

Known from the changelog. `cargo build --manifest-path ...` succeeded, and gave a program whose allocator keeps 4 MiB pages for each thread.

**Cause.** The flag comes from `.cargo/config.toml`, which cargo looks for from the working folder. No crate can pass a flag to its dependency's C build.

**Fix.** The program's build script refuses to go on without the flag, and says where to run cargo.

**Test.** `scripts/test-packaging` runs that script without the flag, and that check fails if the script is emptied. A real `cargo check` from another folder was seen to fail with its message. It cost nothing.

The same row says that `forewarn.service` has never run under systemd. That is still so: only `systemd-analyze verify` reads it, and [promises.md](../../docs/promises.md) says that nothing checks it.
