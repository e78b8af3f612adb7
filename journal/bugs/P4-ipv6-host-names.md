# P4: a cluster whose host names are IPv6 only never started
Status: fixed

Found by the wallets' tester. `init` gave every name the listen address `0.0.0.0`.

**Cause.** A name was taken to mean IPv4.

**Fix.** A host that is given by name listens on `[::]`. A node opens that for both families whatever `net.ipv6.bindv6only` says, and for IPv4 alone
on a kernel without IPv6. Resolving the name in `init` was rejected: the operator's machine may see other addresses, or none yet.

**Test.** `a_host_that_is_given_by_name_is_reached_by_both_families` in `operator/hosts.rs` failed on 0.3.0. The script exits 0, with `dual` and
`control` too.

**Cost.** New folders of named hosts have their ports open on IPv6 as well, which a firewall must cover. Existing folders are unchanged.
