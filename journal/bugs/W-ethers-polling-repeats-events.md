# W: ethers' polling listeners hear each event several times
Status: open

**Found by** the clients' tester. With `polling: true`, or through a `FallbackProvider`, each payment was heard 3 to 5 times on an idle chain, with no error.

**Cause.** It is in the library. For each new block that a poll finds, ethers starts an `eth_getLogs` from one cursor, which moves only when a reply comes. On Ethereum a poll finds one block at most.

**Why the node cannot fix it.** The calls are the same, and each answer is right. To leave logs out of the second would lose them for any client that retries, or shares a connection with another.
To show fewer blocks would break reading one's own payment. ethers' default listener uses a filter, and hears each event once. The manual says to keep to that.

**Test.** "a listener that polls with eth_getLogs hears an event several times", in `ethers.test.mjs`, is expected to fail.
