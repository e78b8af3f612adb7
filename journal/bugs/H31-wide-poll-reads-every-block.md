# H31: a poll for 1,000 accounts read every archived block
Status: fixed

**Found by** the tester of clients' reads. Each page took 5 s, and moved about 400 blocks in which the accounts had nothing.

**Cause.** [The earlier fix](H31-wide-feed-never-resumes.md) dropped a step that ran out of time, and the next page began it again. Each step also looked up every tag anew.

**Fix.** A node keeps what its last 16 wide searches know of each tag. A tag is looked up only when its known blocks run low, and in the order of the archive's pages. Where blocks have over four of its postings each, the search reads them all.

**Tests.** Three in `ledger/src/logs/known.rs`, whose jobs are cut short after 100 look-ups. They came with that code, so only the tester's script was seen to fail.

**Cost.** Up to 11 MB. Over 16 such searches at once on one node evict each other, and go at the pace of a scan.
