# A wrong key in a store ended the node at every start

The state tester flipped a bit of an entry's prefix behind a right checksum. Each merge then panicked with `entries must ascend`.

The writer's assertions judged bytes from the disk. Both of a merge's readers now check the order, and report that part as damaged, so the node repairs it.

The first fix compared only the entries in the range being merged. The test showed that a prefix which moves out of that range was dropped in silence. So each page's last prefix is also looked up in the index.
A shift that keeps the order is left to the sums and the scan.

**Test:** `entries_out_of_order_behind_a_right_checksum_are_damage_to_a_merge`. **Cost:** one comparison for each merged entry, and a look-up in memory for each page.
