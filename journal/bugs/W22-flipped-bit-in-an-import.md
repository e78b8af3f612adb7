# One flipped bit in an import dropped a 256th of the accounts

The state tester flipped a bit in a scratch file while `init` ran. `init` and `verify` succeeded, with accounts missing or a balance 2^62 too high.

The bins' files had no checksum, and the state root is summed from what is read back. Each bin now keeps its file's CRC in memory, and compares it when the file is loaded or split.
A dump's own scratch files need none, since damage there fails the dump's root.

**Test:** `any_flipped_bit_in_a_bins_file_is_an_error`. **Cost:** two CRC passes over the scratch, at `init` only. Not timed.
