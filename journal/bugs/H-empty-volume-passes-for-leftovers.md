# A newcomer refused to start if its log had a volume of its own
Status: fixed

**Found by** the operator tester. The fix of L14 caused it, and no release has it.

**Cause.** A new folder refuses to start among an older node's files. The empty mount point `data/log` counted as one.

**Fix.** A folder that holds nothing, or only `lost+found`, does not count.

**Test.** `a_newcomer_starts_among_empty_folders`, in `crates/cli/tests/operator/hosts.rs`, failed without the fix.

**Cost.** None.
