# A removed origin keeps its WebSocket

- **Found by** the access tester.
- **Showed:** A page paid over its open socket after its origin was removed.
- **Cause:** Only the handshake checked the origin.
- **Fix:** A socket keeps its origin, checks it again whenever the list changes, and ends as a removed client's does.
- **Test:** `a_websocket_ends_when_its_origin_is_removed`.
- **Cost:** A socket that has an `Origin` polls one more token in each turn.
