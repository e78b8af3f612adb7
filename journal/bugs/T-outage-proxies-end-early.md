# The benchmark stopped its proxies before it last looked for the leader

**Seen.** On a busy machine, `bench --outage cut` ended with "the cluster has not settled", and all five nodes were recovering.

**Cause.** The run owned the proxies that carry the peers' traffic, and dropped them as it returned. The next step asked who led, and had always done so before the nodes noticed.

**Fix.** The proxies last as long as the cluster.
