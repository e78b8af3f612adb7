# A value that nobody in reach can confirm is an internal error
Status: open. Not reproduced on real nodes

**Found by** the record tester, once. A new replica that was cut off, with the bucket down too, gave -32603, where -32002 is promised.

**Cause**, by reading. The archive's error is wrapped in one that says that no peer confirms the value, and the API looks only at the outer one.

**Tried:** looking at the cause. A replica with a wrong store and a sound archive then also said that no archive had given it the history, which sends its client to retry. An existing test caught that. The two causes must first be told apart.

**Test**, expected to fail: `a_value_that_neither_a_peer_nor_an_archive_could_confirm_is_out_of_reach`.
