# P21: a size or a rate with no unit was taken for bytes
Status: fixed

**Found by** the tester of other projects' reports. `copy_rate = 200` made a rejoin run at 200 bytes a second.

**Cause.** `ByteSize` takes a bare number. Only settings that had a minimum caught it.

**Fix.** Every size in `forewarn.toml`, the environment and the operator's flags goes through `parse_size`, which needs a unit for a number from 1 to 65,535. The manual always said that sizes take one, and `init` writes them.

**Test**, seen to fail first: `a_mistake_is_named_with_its_line` in `crates/config/tests/config.rs`.

**A wrong first fix** refused every bare number. That broke the benchmark, which gives its cache in bytes, and would have broken users' scripts for no gain.
