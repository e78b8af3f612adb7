# T: the test of half-sent messages raced its own request for the last room
Status: fixed

**Found by** running the API's tests in a loop on a busy machine. `half_sent_messages_refuse_only_large_requests_until_their_clients_go` failed in 4 runs with `64 messages of 4 MiB are held`, and then in 6 of 50 on two busy cores.

**Cause.** It sent half a message and then a large request, in turns, until the request was refused. The node was still reading the message when the request came. If the request got the last room the message was dropped, which is right, and the next turn began as full as the last. The test allowed ten such turns, and a busy machine lost them all.

**Fix**, in the test. It sends the same 64 messages with no request between, and the request must then be refused. The last 32 end with a frame, so that a ping shows when each has been read. The first 32 still stop within a frame, and the budget does not fill without them. None of 375 runs failed, 225 of them on one or two busy cores.

**A wrong turn.** Waiting for each message, with the requests still between, left up to six lost turns. Probably a request's room is given back only after its reply has been written.
