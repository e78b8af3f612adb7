# A poll whose second try was refused lost its events in silence
Status: fixed

**Found by** the tester of clients' records. One follower's packets to the shipped balancer were lost, while a client was at times past its quota. Six to eight of 120 filters skipped blocks, and every poll had an answer.

**Cause.** The first try took the changes, and the balancer's reset counted as their acknowledgement. That is safe only because the second try's first order gives them back.
A second try that failed before that order said "poll again", and the next poll went on after the lost changes. A quota did that, and so could a lack of memory, too many polls, too few copies or a replica's postage.

**Fix.** A request notes the filters that have heard of it. An error of a second try for any other filter is never passed on as it is:

- Past its quota, it still gives that one order, and is then refused. The tester proposed to charge it nothing, but then whoever can set the header would read for free.
- If the order gets no answer, it repeats it for 30 s.
- Otherwise it has HTTP 503, so the balancer tries another node, and at last says that the outcome is not known.
- If its batch has done something, and so cannot be handed back, it gets `filter not found`, at which a client fetches the gap.

A second try that a filter has heard of is no longer handed back, since a third would end that filter. `eth_getFilterLogs` follows the same rules.

**A mistake in the first fix.** It handed a try back as soon as its order had no answer. On starved nodes such an order had often been carried out, so the next try ended the filter: 35 of 100 at one restart.

**Tests**, seen to fail first: the three in `crates/rpc/tests/api/second_tries.rs`.

**Cost.** A refused second try costs one order. One that reaches too few copies at every node has no answer, so its client fetches a gap that may be empty.
