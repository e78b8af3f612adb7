# H10: `replace-node` by an existing member shrank the cluster
Status: fixed

Found by the operator's tester. `replace-node 4 --host <a member>` removed node 4, added nothing, and exited 0.

**Cause.** To be safe to run again, the command took any listed host for its own newcomer.

**Fix.** The roster records whom a newcomer replaces, and any other listed host is refused, unless the log shows that it has not joined yet.
The first fix lacked that exception, and its tester found that it refused a replacement that 0.3.0 had begun.

**Tests.** `a_member_does_not_pass_for_a_replacement`, in `crates/cli/tests/members.rs`, failed without the fix. The script and its control exit 0.
`a_power_cut_during_a_replacement_is_survived_after_every_founder_but_one_has_gone` reached its half-finished replacement by this very slip. It now makes the folder with `replace-node --create-only`.

**Cost.** A replacement that 0.3.0 left between its addition and its removal is finished with `remove-node`.
