# W11: equal bytes succeeded twice at a node that was briefly held up

Status: fixed

**Found by** the recorder tester, six times, with nodes stopped for 120 ms at a time. [The design](../duplicates.md#a-call-that-lay-unread) had admitted it.

**Cause.** Bytes were dated when the server noticed them, unless its 50 ms beat had been 100 ms late. So a repeat that came at 1.92 s could be dated 2.04 s, and get the original answer.

**Fix.** No hold-up has to be noticed now. Bytes are always dated by the beat before the last, since the runtime has looked at its sockets after that one, and did not find them.
The last beat would not do: the pause can fall between the look and the beat's stamp. The beat is 5 ms, to keep that doubt small.

A lower threshold for hold-ups was rejected by reasoning. It leaves a shorter hold-up unseen, and on a busy machine each hold-up would prolong the 150 ms of general doubt after the one before.

**Test.** `bytes_are_no_younger_than_they_are_after_a_brief_hold_up` in `rpc/src/server/arrival.rs` failed before the fix, at its first hold-up of 1 ms.
`check --seconds 90 --faults slow` found no violation with the seeds 3 and 5. It showed the fault only now and then, so two runs prove little.

**Cost.** A repeat that comes up to about 10 ms after the 2 s gets `undated` and not the original answer. The API wakes 200 times a second and not 20. Each read of a socket takes two looks at the clock less.
