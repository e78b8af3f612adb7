# A genesis refilled what a dump had emptied

The state tester moved a chain with its own `genesis.json` and a dump. Spent tokens and a removed administrator came back, and `init` succeeded.

The root was checked before `alloc` was merged in. A dump leaves cleared slots out, so nothing conflicted. A second line did the same to an account with its own `root` or an empty `codeHash`.

`init` now refuses any account that is in both a dump and `alloc`, even an equal one. Such an `alloc` is the old chain's, and may also hold accounts that the chain has destroyed.
If it holds only those, nothing tells them from new accounts.
For single lines, the storage root goes through the importer's sort under the account's key, where it conflicts with any other mention of storage.

**Test:** `nothing_adds_to_an_account_that_is_given_whole`. **Cost:** about 60 bytes of scratch for each run of lines with storage (on paper).
