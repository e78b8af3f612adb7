# A bad sector in `data/alarm` ended every start of its node
Status: fixed

**Found by** the core tester, by reading. The test below then showed it on a real node.

**Cause.** The file counted as damaged only if it could be read, and did not decode. A failed read was passed over, and then ended the audit's start.

**Fix.** A read that the device fails counts as damage. The node scans its state, removes the file, and learns any halt from its peers. Other errors, such as a refused permission, still end the start, and leave the file.

**Test.** `a_bad_sector_in_the_alarm_file_does_not_keep_a_node_down`, which failed without the fix.

**Cost.** A fault that would have passed costs a scan.
