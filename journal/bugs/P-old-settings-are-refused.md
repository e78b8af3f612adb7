# Folders and backups of 0.3.0 with a very long or short `idle_timeout` were refused
Status: fixed

**Found by** the operator's tester. After the upgrade every such node ended at its start, and `verify` and `restore` failed. No release has this bug.

**Cause.** [P12](P12-small-things.md)'s fix gave the setting a range, since zero dropped requests and a huge value overflowed. A backup holds its node's settings, and they are read by today's rules.

**Fix.** The range is gone. Zero, and anything over a year, means a year. No other setting has a narrower range than in 0.3.0.

**Test.** `an_idle_timeout_of_zero_or_of_ages_means_never`, in `crates/rpc/tests/api/http.rs`, failed without the fix.

**Cost.** None.
