# A poll is settled by TCP's acknowledgement

A poll's changes were first given up when its reply was written. A write to a client that has gone succeeds, so the node then waited for a reset if it had read the end of the input, and later also after a
closing frame. That [lost changes](bugs/W9-poll-loses-its-changes.md) whenever the end was not read in time or the client's machine was dead, and [repeated them](bugs/W-closing-websocket-repeats-changes.md) when another reply drew the reset.

Now the node asks the kernel how much of its output is unacknowledged (`SIOCOUTQ`), and settles each reply by itself. HTTP and WebSocket no longer pass on what they have read.

| The other end | The changes |
|---|---|
| Acknowledges the reply | Are given up |
| Is a proxy, [by its request's headers](bugs/W17-aborted-poll-loses-its-changes.md), and resets the connection without having closed it, within 0.5 s of a reply that has wholly left the node (`SIOCOUTQNSD`) | Are given up. A balancer that has its reply may do so before its delayed acknowledgement |
| The same, later or from any other peer | The filter ends |
| Had closed its side before the write, acknowledges, and sends no reset for 1 s | Are given up. The wait is for a TCP proxy, which acknowledges for a client that has gone |
| Has closed, and resets the connection; or the reply never wholly leaves the node | Come with the next poll |
| Has closed and resets it, but later bytes were written too; or it acknowledges nothing for 30 s | The filter ends, since either answer might be wrong |

| Rejected | Why |
|---|---|
| Refuse a poll whose client has closed its side | It breaks clients that only stop sending, and still races with the close |
| Write changes at once to a WebSocket whose connection the client has closed | Built, and undone: HAProxy's tunnel acknowledged them and sent no reset. [Pings go first](bugs/P-half-closed-polls.md) |
| A WebSocket ping after the reply | A client that reads its reply and closes sends no pong |

**Cost.** Nothing for a reply without a poll's changes. With them, a few system calls, and the filter's next poll may wait for a delayed acknowledgement: 40 ms on Linux, if it comes on another connection.
The API's crate has two `unsafe` calls, where it had none.
