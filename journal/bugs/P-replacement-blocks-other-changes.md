# P: a replacement on its predecessor's host blocked every other addition
Status: fixed

Found by the second tester of the operator's tools. While one such replacement copied the chain, `add-node` and `replace-node` failed with "two nodes have the address".

**Cause.** The check of addresses left out only the command's own predecessor. **Fix.** It leaves out every node that the roster lists a replacement for.

**Test.** `a_replacement_on_its_predecessors_host_holds_up_no_other_change`, in `crates/cli/tests/members.rs`, failed without the fix. The tester's script exits 0. It cost nothing.
