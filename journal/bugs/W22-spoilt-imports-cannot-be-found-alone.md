# What 0.5.0's `init` spoilt shows only against its input

Three bugs gave block 0 another state than the operator meant. No record in a cluster shows the first two.

| Bug | Why no node can tell | What does tell |
|---|---|---|
| A flipped bit dropped or changed accounts | The root was summed from what was read back, so every checksum and root agrees. Neither the input nor a digest of it is kept | The same import again |
| `alloc` refilled what a dump had emptied | The dump's own root was checked, and not kept. A slot does not say where it came from | The same import again, which is now refused |
| System contracts were kept | A node could see the code, but the chain has run with it since. To remove it would change old blocks' results | `eth_getCode` at their addresses |

**The check.** Run `init` again with the same `--genesis` and `--state`, into a scratch folder. It must succeed, and `genesis` in `operator/cluster.toml` must be the cluster's. On 2,000 accounts, 0.5.0 and this release gave one value, and one changed balance gave another.

Nothing can be mended in place, since later blocks rest on that state. The difference must be put right by transactions.
