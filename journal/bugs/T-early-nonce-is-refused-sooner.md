# An early nonce was refused sooner than the recorder allows
Status: no bug

**Found** once by the recorder's check of early nonces, at a load average of 230. The record was not kept, so this is what the code allows, and not proof of what happened then.

| Candidate | Verdict |
|---|---|
| A starved leader starts the 5 s from an old reading of its clock | No. It reads the clock for each message that brings a call |
| Half of the leader's memory is taken, so it waits 1 s | Not at the recorder's load |
| A starved leader sheds it, with `txpool is full` | Possible, and in the manual. The recorder excuses that only in a flood |
| An earlier call of that sender has timed out, and its copy still waits | **Reproduced** |

The 5 s are the sender's, and not each call's. A call that ends early keeps its copy at the leader for 10 s, so that its payment is still made. The recorder allows for that only if the client sends again within 1 s, which a starved client may not.

On five real nodes, an early nonce by itself was refused after 5.01 s. One that was sent 2 s after another's timeout of 0.3 s was refused after 2.71 s: again 5.01 s after its sender's gap began.
That is what `docs/api.md` promises, so nothing was changed.
