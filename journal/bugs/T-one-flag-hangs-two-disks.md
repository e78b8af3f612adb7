# T: after an election, a client test hung two nodes' disks
Status: fixed

**Found by** running `tests/clients` while its processes were paused at random. "cast gets its receipt, though it asks a node that is behind for it" failed once, with error -32002 from the node that was meant to be sound.

**Cause.** Four tests restart the first follower with a library that hangs its disk while a file exists, and all named the same file. The node keeps the library afterwards. Usually each test chose the same node. After an election the next chose another, and the file hung both.

**Fix**, in the tests. Each node has its own file. It also took a block between the hang and the first read. With that and the election brought about on purpose, the test failed as before, and passes now.
