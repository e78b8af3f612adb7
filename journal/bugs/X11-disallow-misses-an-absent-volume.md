# A confirmed `disallow` is not in an absent member's volume

**Open.** The tester of the restore's fixes stopped one member. `disallow` succeeded, and after a restore from that member's own volume the sender paid 10 times in 10.

The command does not name a volume that it cannot reach. No fix has been tried, and there is no test yet.
