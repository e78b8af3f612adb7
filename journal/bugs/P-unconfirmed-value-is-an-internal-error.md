# A value that nobody in reach could confirm was an internal error
Status: fixed

**Found by** the record tester, once. A new replica that was cut off, with the bucket down too, gave -32603, where -32002 is promised.

**Cause.** The archive's error is wrapped in one that says that no peer confirms the value, and the API had no case for that.

**Tried:** looking at the cause. A replica with a wrong store and a sound archive then also said that no archive had given it the history, which was false.

**Fix.** The two causes need not be told apart. Each passes, when peers return or a scan ends, and each has the same remedy. So both get -32002, `this node cannot confirm that value now; retry, or try another node`.

**Test:** `assert_unconfirmed` in `rejoin/trimmed_state.rs` pinned the old error on real nodes, among them one with no majority in reach. It now needs the new one. A model that wrote none of this checked it.
