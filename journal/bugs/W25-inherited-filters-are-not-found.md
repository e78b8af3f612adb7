# Filters that a removed node passes on can still be lost

**Open.** The tester of that fix found two gaps. A node that had just started called a live inherited filter `not found`, after 4 of 25 starts. And all filters go to one heir, which dropped 3,616 of 10,000 for want of room.

No fix has been tried, and there is no test yet.
