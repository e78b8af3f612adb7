# A correction needs a genesis that was dropped
Status: open

**Cause.** Old values from before a correction are not believed. A read takes the key's last write, or else the genesis. A node that trimmed before the correction has dropped its genesis. So a key that still had its genesis value, and was written later but before the correction, gives an error.

**Test.** `a_genesis_value_is_served_before_a_correction_though_the_genesis_was_dropped` is expected to fail. It drops a ledger's genesis as a trim does, and has no archive. A fix that keeps the genesis, or reads an archive's, must change that setup.
