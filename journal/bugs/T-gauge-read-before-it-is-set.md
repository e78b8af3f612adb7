# A test read a gauge before its node had set it

**Seen.** `a_newcomer_that_knows_few_of_the_members_that_are_left_is_added` panicked on a machine with a load of 500.

**Cause.** A wait on `forewarn_clock_agreed` had just replaced a sleep. A node has no such gauge until it first judges its clock, and the harness unwrapped it.

**Fix.** That wait, and the one on `forewarn_heir`, go on waiting while the gauge is absent. Each still needs the same value.
