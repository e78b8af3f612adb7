# A newcomer with data that was removed while down was never told
Status: fixed

**Found by** the tester of the membership fixes. It had no alarm, and once gave its copy of the chain to other removed nodes.

**Cause.** Members dismiss only a node that speaks. One that is no voter asked only if its own log had its id, and a newcomer's log ends before its bar.

**Fix.** Every node that is no voter asks.

**Test.** `a_newcomer_with_data_that_is_removed_while_it_is_down_is_told`, in `crates/cli/tests/members.rs`, failed without the fix.

**Cost.** A newcomer sends each member one small message at each election timeout, until it is added.
