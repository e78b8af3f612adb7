# What statements need from the index

**Problem.** A frozen piece is never rewritten, and the archive will name it by its digest. So whatever statements need must be in it from the first day.
On 0.4.0, a model that played a wallet's engineer needed up to 16 calls for the last 50 payments. The index had three gaps:

- It knew a topic, but not its position or its event. So a chain store's ten refunds hid among its 219,000 sales, and so did one rare token.
- It could be searched only forwards.
- It did not know plain ether, a nonce, or a time.

The aim: a page costs what it holds, for any account, direction, token and order.

## Transfers

Only the last option was built. The others are reasoned.

| Option | Postings a transfer | Why not |
|---|---|---|
| Intersect topic, event and address, as 0.4.0 does | 2 | Costs the rarest list, and for a busy account none is rare. No ether |
| Topics with their positions | 2 | Gives the direction. Approvals and other events still dilute it, and a rare token does |
| One tag of account, direction and a few bits of the token, scanned as a range for "any token" | 2 | A page merges one list for each token. Anyone can send an account a thousand worthless tokens |
| **Two tags a side: account and direction, and the same with the asset** | 4 | |

Every page is now one list, or two for both directions. These tags *replace* the topics of a `Transfer`'s accounts, so they add two postings and not four.
`eth_getLogs` uses them when its filter allows a transfer, and the plain topic when it allows another event. A filter for transfers alone now gets no block in vain.

Ether is the value of a transaction that succeeded, to its recipient or the contract that it creates. What a contract sends on is in no block: it would take
a trace, and a piece must follow from the log alone. It is left out, as it is from Ethereum's logs.

## A sender and a nonce

| Option | Cost | |
|---|---|---|
| Bisect the account's nonce in old state | Nothing more | About 30 old reads, and it ends once periods may drop their write sets |
| A daily list of each sender's last nonce | 0.4 GB a day | Nine look-ups in turn, and one more kind of file |
| **A tag of the sender and the nonce** | One posting a transaction | The same search as any other. It reads each summary once, and those reads do not depend on each other |

A nonce that an EIP-7702 authorisation used has no transaction. A whole search that finds none therefore means "superseded".

## The block at a time

Bisecting blocks takes 29 reads for a month, each perhaps from the archive. Instead each block posts its time as an exact tag, and a summary keeps the last of each period.
The first posting at or after a time is the answer. It took 3 reads of a piece, and 5 through a summary, with those of the blocks.

## Measured

`index_cost`, on 1.2 million `checkout`s of 100,000 wallets; reads of the index only.

| | One period and 8 runs | 150 periods of 4 MiB |
|---|---|---|
| A payer's newest 50, in and out; 30 found on average | 16-18 | 49-51 |
| A payee's; 9 found | 15-17 | 26-28 |
| A sender and nonce | 8-9 | 10-11 |

A page reads each run, loose piece and summary once for each direction until it is full, and one or two pages of each period that has a row.
After 30 days at full load that is about 30 tables. So a quiet account pays about 60 reads before its rows, and a busy one stops in the newest run.

## Left for the methods

- A row costs its block's decoding, by estimate 4 µs for each payment *in the block*. Fifty rows in blocks of 100 take 20 ms, which is far more than the index.
  2,000 pages a second need a decoder that skips the other transactions' hashes and the write set. A posting with the transaction's place would not help, since a block is one zstd frame.
- The tables are asked in turn. Asking them at once would cut a quiet account's wait from 60 reads to about 3.
