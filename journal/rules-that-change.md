# Rules that change

## The problem

The fork, base fee and gas limit came from the genesis, and about 60 places read them from one `ChainSpec`: decoding a block, every EVM, the compiled paths, the API.
A model that tried the product as a network's engineers stored 100 KB from a new key on a chain with free gas, and found no way to stop it.

## Where a block's rules come from

| Option | Verdict |
|---|---|
| A schedule by block number in the cluster's state, as `version_at` is | Not built. A header's hash covers the base fee, so even decoding would need that state. Rejoins, archives and `verify` decode blocks without one, and a follower checks a block before it has applied the entries before it |
| A new term at each change, so that all caches start empty | Not built. It needs no care for work under way, but makes each change a failover, and does nothing for followers or old blocks |
| **The block names its rules, and they travel in `BlockEnv`** | Chosen. About 13 bytes a block, and none until the first change. Checks, traces, calls and `replay` needed no change, since each already took `block.env()` |

Four things are computed before a transaction's turn: a compiled path, a run's prices, a rehearsal, and the prices of precompiles among its digests. Each now names what it assumed, and is dropped on a mismatch.
The last was nearly missed: Osaka reprices `MODEXP`, and a digest holds its gas. A library of paths follows the rules of its newest trace, and not the highest revision that it has seen. Checkers learn from blocks that may be withdrawn, and one flipped bit would have pinned it for good.

A block's word for its own rules must be checked, or a wrong base fee would agree with itself. The checker of its roots compares it with the cluster's state. If that differs, it waits until it has every entry before the block, and only then objects.

**A first idea was wrong: cancelling by removing the change.** The leader cuts blocks while the order commits, so a sound block could follow the cancellation in the log, and be withdrawn. Revisions are now only added, and a block may name any that is due and newer than its parent's.
The price is that a checker catches rules that were never ordered or are early, but not a leader that is late. An order that is withdrawn with its blocks is never applied anywhere, so no leader has acted on it.

**The gateway's quick refusal would have lied.** It runs before the nonce is looked at, so a paid transaction that is sent again after a rise would hear "fee too low", and be signed again. It now refuses only what no rules allow, and the executor judges the rest. At first that held only after a change, which [a node may have missed](bugs/late-node-refuses-by-old-rules.md).

## Where the lists are

| Option | Verdict |
|---|---|
| In the cluster's state | Not built. That is copied at each order and saved with each flush. 30 million wallets are 600 MB |
| **A contract's storage** | Chosen. Hints, witnesses, checks and history cover it as they are. The slot is the address itself, so the check hashes nothing, and a compiled path gets one read and one guard |

An operator has a certificate and no funded key, so an order must be able to write state. Writes with no transaction would have changed the trail, the shares and every checker. So an order becomes a transaction with a constant signature.
A well-known key was the first thought, but anybody could move its nonce with an EIP-7702 authorization. With a constant signature each call has a sender of its own, and nobody has a key.

**A restore first carried out the order that it was to undo.** It keeps every entry before the next block, and so an `allow` without its transaction, which the new leader then sent. The test met that in one run of two. Such an order now lapses at a founding.

Checking only the sender at `CREATE` would break wallet factories, and checking only top-level creations would let the CREATE2 deployer undo the restriction. So either the sender or the running contract must be listed.

## The usual contracts

Taking their keyless transactions fails where nobody has ether, since they pay 100 gwei, and where the base fee is above that. Code of our own would have another hash, which tools compare. The benchmark reads published contracts from npm when it runs, which an installed `devnet` cannot.
So the code comes from the crate `tempo-contracts`, and a test pins both hashes.
