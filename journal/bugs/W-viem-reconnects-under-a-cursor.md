# viem's own reconnection repeats a subscription's events
Status: open. No node can help

**Found** by reading viem, and now reproduced. Its `webSocket` transport connects again by itself, and repeats each `eth_subscribe` as it was first sent. So every event since that cursor comes again.

**No fix in the node.** The call is the same as that of a client which lost those events and wants them. The manual says to set `reconnect: false`, and its own listener does not use that transport.

**Test**, expected to fail: "viem's own reconnection sends a subscription's first cursor again".
