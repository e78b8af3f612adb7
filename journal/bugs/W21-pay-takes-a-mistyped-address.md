# `pay` took an address with a wrong checksum

The tester that used the manual alone paid 1,000 ether to the manual's address with its last digit changed. `allow` refused the same text.

`pay` and `export --address` used the library's parser, which ignores capitals. All three now share `parse_address`. An address in one case has no checksum, and is taken as before.
A genesis still ignores case, as geth does and as its page says.

**Test:** `an_address_with_a_wrong_checksum_is_neither_paid_nor_exported`. **Cost:** none.
