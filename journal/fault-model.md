# The fault model, and which known issues are limits

**Problem.** 0.6.0 fixed every script that it was given, yet its known issues went only from 121 rows to 118. Every limit was filed as a bug, so the list could never end, and the bugs that could be fixed were hard to find in it.

| Option | Why not |
|---|---|
| Go on fixing each row | The last round's hard cases each got a mechanism of their own, and left a narrower row behind |
| Drop the rows that cannot be fixed | A user who plans for a disaster needs them most |
| **Write the model, and sort the rows by it** | Chosen. No promise changes: each limit is stated once, beside the promises |

A row became a limit only if one of the reasons below holds. A row that is only hard, rare or slow stayed a bug.

## What cannot be detected

| Row | The two worlds that look the same |
|---|---|
| A majority of snapshots | A power cut at the time of the snapshots. Every record that could differ has gone back, or is out of reach: [old-and-empty-disks](old-and-empty-disks.md) |
| An unknown replica, or a member that no head has yet | A cluster that never had it. No surviving byte names it |
| Thinning under a cluster that `restore --read-only` made | No such cluster. The old one gets no byte of it |
| A second chain | A power cut, with the promoted replicas down: [its file](bugs/L-lost-members-start-a-second-chain.md) |
| Equal payments (two rows) | One payment and its retry. A node gets the same bytes twice: [its file](bugs/W-ethers-equal-payments-2-s-apart.md) |
| A poll's reply that a proxy drops | One that it delivered. The proxy's machine acknowledged both |
| A cut-off node and a removed client, or a revoked operator (two rows) | No such order. Refusing everybody would keep the survivors of a disaster down: [its file](bugs/X13-node-that-missed-a-revocation.md) |
| A disk that hangs in a cold start | A slow one that holds the only copy of a block. The model asks for this wait |

## What lies outside the model

| Row | It takes |
|---|---|
| A flipped bit in work under way, or in a copy of the cluster's state (two rows) | Memory without ECC. Any check has a moment after it: [its file](bugs/flipped-bit-in-work-under-way.md) |
| A node's or a replica's stolen key (two rows) | A node that lies |
| An entry that is damaged on every holder; a standby whose peers are all lost; a seal that every archive loses; the only archive lost | The loss of every copy |
| A hole in the only holder's last segment; a lost period with no checkpoint after it | A lost majority, and damage to the one copy that is left. A forced start may give up what no member holds on a sound disk, and says so |
| A rotten object in a large backup | No member's disk. Rot shows only to a read, and any interval between reads leaves a window |
| Most clocks jump ahead; every node goes back | A majority at fault |
| Two followers and their genesis wrong alike; a bug that every leader has | One mistake on several machines, which the second computation is not meant to catch |

## What a library does by itself

The node's answer is right in each, and the library's page has the setting that avoids it: web3.py's and web3.js's time-outs, ethers' nonce manager, its polling listener and its silent WebSocket, viem's repeated poll, its reconnection and
its new filter after a large block, web3j's first query, two users of one socket, and a half-closed WebSocket.

Three rows about `undated` had one cause and one remedy, and became one. That is no fix, and it is still a bug.

The tests that were expected to fail for these rows stay, since each shows its limit on real code. Only that of the unknown replica is gone: nothing could have passed it.
