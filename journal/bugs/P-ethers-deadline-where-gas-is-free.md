# ethers refuses a deadline where gas is free
Status: no wrong answer. The manual has the way

**Found by** the tester of public reports, and repeated on real nodes. ethers takes a base fee of zero for a chain without EIP-1559, chooses a legacy transaction, and throws `legacy transaction cannot have accessList`.

Nothing is sent, and the deadline is never dropped. With `type` 1 or 2, a live payment was made and a late one was refused as expired. A node could only help by naming a false base fee.
