# W: a trace of the top call gave a log another's index
Status: fixed

**Found by** the clients' tester, in 3 of 2,815 random transactions. With `onlyTopCall` and `withLog`, a log had the index of an equal one from an inner call.

**Cause.** Indexes were found by matching contents against the receipt.

**Fix.** The tracer notes how many logs the transaction has when the top frame logs.

**Test.** `a_log_of_the_top_call_keeps_its_index_after_an_equal_one_of_an_inner_call` failed before. The tester's script and its control exit 0.

**Cost.** None.
