# A power cut brought back the mark of an emptied disk
Status: fixed

**Found by** the simulation, in its first run of the real recovery: 4 of 100 storms ended with the cluster waiting for a forced start. 0.4.0 has it too.

**Cause.** A node that has caught up removes its mark, and did not sync the folder. A power cut undid the removal, so disks that had long recovered counted as emptied beside those that really were, and together they made a majority.
Nothing was lost. On ext4 the next sync of the log makes the removal durable too, so the window there is short.

**Fix.** The removal is synced. The log's remains had the same fault, and a worse one: they were deleted file by file, and a part of them looks like a log that has lost its end. They are now renamed away, durably, and then deleted.
The commit mark's first sync now covers its name as well.

**The node's record had two more**, which showed once the storms ran it: about one seed in eight stopped, some of them for a fault of the model. Its name was never synced, and a folder that has run and lacks the file passes for a copy.
And a bad sector in it was never replaced, since it is written in place, so every later start counted as emptied. A run's first write now syncs the name, and makes a new file if the old one could not be read.

**Tests.** `storms_break_no_promise` and `bad_volumes_break_no_promise`.

**Cost.** A few syncs of folders when a node has caught up.
