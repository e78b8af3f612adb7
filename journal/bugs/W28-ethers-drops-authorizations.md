# W28: where gas is free, ethers drops EIP-7702 authorizations
Status: a library's behaviour

**Found by** the tester of other projects' reports.

**Cause.** ethers 6.17 takes a base fee of zero for a chain without EIP-1559. With no `type` it signs a legacy transaction, and leaves the authorizations out. The node gets a valid call of an account with no code, and cannot know that more was meant.

**What was done.** The libraries' table in `docs/api.md` says to give `type: 4`. None of the manual's examples sends an authorization with ethers.

**Test.** "keeps an authorization where gas is free only if it is given the type" in `tests/clients/ethers.test.mjs` shows both halves, and so will tell when ethers changes.
