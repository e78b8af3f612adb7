# W20: simulations ignored scheduled rules and deadlines
Status: fixed

**Found by** the public tester. `eth_simulateV1` accepted the old fee at a time after `set-rules --at`, and failed an opcode that the chain then ran. The reads tester saw `validation` pass a call whose deadline had gone.

**Cause.** A simulated block kept its parent's rules, whatever its time. So did `pending`, and a call with a later `time`. Nothing in the sandbox read a deadline.

**Fix.** All three ask the schedule, as a leader does. `validation` uses the executor's own check of a deadline.

**What is left** (reasoned). The schedule keeps 256 revisions. A simulation from an old block, across a change that has left the schedule, keeps that block's rules.

**Tests**, seen to fail first: `a_call_in_a_later_block_has_the_rules_that_are_scheduled_for_its_time` and `validation_holds_a_call_to_its_deadline`.

**Cost.** A look at the schedule for each such call.
