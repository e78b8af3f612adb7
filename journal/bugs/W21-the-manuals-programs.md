# The manual's programs dropped deadlines, hid payments, and never woke

The tester that used the manual alone found four of these, and reasoned a fifth. Each program had a test, but only by itself, and with no refusal.

| Program | How it showed | Cause | Fix |
|---|---|---|---|
| `signWithin` | Ten payments with ten ids were all `applied`, and one was made | It replaced the access list | It keeps further keys and other entries |
| `signWithin` | A legacy payment was applied after its deadline | viem drops the list in silence | It looks for the list in the signed bytes |
| `withId` | Found while fixing those: it had both mistakes | The same | It appends the id, and refuses a legacy type |
| `sendAll` | "Those before it are made", with 69 to 93 later ones made too | It took any refusal for a gap in the nonces | It stops only when the next payment is told that its nonce is early. The error has the receipts |
| `listen` | Silent for good after a machine's reset (known W5) | It sent nothing, so it could not learn | It pings, and reconnects after 5 to 10 s with no sign |
| `listen` | Found while fixing W19: it lost events if its connection broke before the first | With no cursor yet, "from now" moved | It turns that into a number first |
| `finalStatus`, and also `sendAll` and `pay` | They loop for ever once the key is ended | Every error was taken to pass | HTTP 401 and 403, and 4100, end them. The error says that the payment may be made |

The tester proposed that `sendAll` go on past `nonce too low`. That was not taken: a payment that can never be valid need not get that error when its nonce is used.

**Test:** `tests/clients/examples.test.mjs`. It does not end the key of `pay.mjs` between its signing and its send.
**Cost:** a ping every 5 s for each listener. After a refusal, `sendAll` returns once the early nonces have timed out, as before.

The first fix for "from now" also replaced a `fromBlock` that was a number. The tester of these fixes found that, and only tags are now replaced.
