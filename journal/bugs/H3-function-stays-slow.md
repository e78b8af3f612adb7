# H3: a function stayed slow for good after a dozen costly calls

Status: fixed

**Found by** the stress tester and the execution tester.

**How it showed.** After twelve calls of 0.1 s of a function that reads the block's number, most of its cheap calls got `txpool is full`, for as long as that leader led.

**Cause.** A call of a slow function is not warmed, and only a rehearsal that ends measures it. One that reads the block's number never ends. So nothing could lower the guess, and each cheap call went through the 32 places for stuck jobs.

**Fix.** A job that is slow only by the guess, or by its follower's word, and whose first rehearsal stops early, goes back to the large tier. That measures it, and the guess falls at once.
So no job is stuck unless it has itself been shown to be slow. Learning from stuck runs, which the report proposed, would have left the first cheap calls to wait out a rest of up to 25 s.

**Test.** `a_function_that_was_slow_is_cheap_again_though_it_cannot_be_rehearsed` in `pipeline/tests/pipeline/slow.rs` failed before the fix. Both scripts and their controls exit 0.

**Cost.** A call that really is slow, and reads the number early, takes 20 ms of a large preparer. A burst of cheap calls is charged the old cost until the first has run, a few milliseconds later.
