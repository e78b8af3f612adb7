# While block time is ahead, every near deadline has passed

**Open.** The core tester set all five clocks an hour ahead for 4 s. Afterwards five of five payments with the manual's deadline were refused as expired. No final answer was false, and the fault is past those that are tolerated.

Block time never goes back, and deadlines go only by it. A fix to try is that a running cluster refuses a large step against its steady clocks. There is no test yet.
