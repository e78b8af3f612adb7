# Members whose keys are refused start a second chain
Status: fixed

**Found by** the access tester, a model. Lost members that had been revoked came back, and gave 29 receipts on a sound network. Founders put back from before `renew-keys` denied 20 of 20 receipts beside two newer members.

**Cause.** Every guard needed a connection with the stale nodes. The others refused their keys in the handshake, and that was taken for silence.

**Fix.** Being turned away is a `Doubt`, which holds up a cold start. Only a forced start overrides it.

- A member that asks a replica sees the refusal of its keys. [At first](L31-holes-in-the-first-fix.md) any failed handshake counted.
- A member that is dialled by a node which it has never heard of sees only an alert. So a dialler now names its cluster and its certificate's date in its first flight. See `peers/src/rebuff.rs`.
- A follower of a second chain retires once a promoted replica has twice called its certificate revoked. That replica has proved its own by then.

**Weighed.** Letting ended keys ask for news admits ended keys, and misses a replaced authority. Counting every such alert would let a replica of an old cluster hold up a restored one on the same hosts.

**Tests.** `replicas::second_chains`.

**Cost.** The first flight is not authenticated. [Some who reach the peer ports](X-forged-refusal-holds-up-a-start.md) can hold up a cold start. Nodes of 0.5.0 neither give nor heed that sign.
