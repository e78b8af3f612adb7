# T3: no script ran `a_retired_call_is_not_left_to_a_preparer`

Status: fixed

**Found** when the project's history was read for weakened tests.

**Cause.** The test needs no planted bug, but shared a module with one that does. The whole module was behind the feature `planted-bugs`,
and `scripts/test` runs that build only for names that contain `planted`.

**Fix.** Only the test with the planted bug is behind the feature. The other runs in the plain `cargo test --workspace`, unchanged, and
passes. Before, `cargo test --workspace --test programs retired` did not list it.

**The same kind.** Every other test behind that feature either has `planted` in its path or is in `crates/cli/tests/programs.rs`, which
the script runs whole. The ignored tests are the clocks', which the script runs, and the one that writes a release's sample.

**Cost.** None.
