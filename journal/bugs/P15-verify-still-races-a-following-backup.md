# P15: `verify` still calls a following backup damaged
Status: open

**Found by** running the tester's script again, on a quieter machine. In each of five runs, two of them at 7b61fa4d, 3 of 40-47 checks failed with `….checkpoint is missing or damaged`. At rest the backup passed. An earlier single run had passed.

**Cause.** Not shown. The object is probably a checkpoint that the following backup has just replaced, on a path that does not read the head again.

No fix has been tried, and it has no test yet.
