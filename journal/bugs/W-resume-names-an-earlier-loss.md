# `resume --lost` said that blocks were given up, when none were
Status: fixed

**Found by** a lead of the operator's tester. If the cluster went on by itself while the command ran, the command named the last block of an earlier forced start, and said that all later ones had lost their receipts. An operator could then have had them paid again. No release has this bug.

**Cause.** It asked the leader for the latest forced start, whenever that was.

**Fix.** It compares that start's term with those in which it first found the nodes' logs, and says whether the start is this run's or an earlier one.

**A fix that failed.** At first it said nothing of an earlier start. The tester of these fixes showed that a first run can time out after its order has taken effect. The second was then silent about five lost receipts.
A run that fails after giving its order now also says that this may yet take effect, as the core tester saw it do beside a slow disk. `a_forced_start_needs_every_member_that_it_does_not_name` checks those words.

**Test.** `an_order_that_was_not_needed_names_no_blocks_as_given_up`, in `crates/cli/tests/recovery/forced.rs`, failed without the fix.

**Cost.** None.
