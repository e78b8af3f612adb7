# T: the test of a trace's memory limit raced the trace's time limit
Status: fixed

**Found** by running the API's tests in a loop, on a machine with about eight runnable threads for each core. `a_trace_that_would_fill_memory_is_refused` once got `execution aborted (timeout = 5s)`.

**Cause.** Its traces need about 0.4 s of a core between them to reach the memory limit, and reads run at the lowest priority. The answer was right.

**Fix**, in the test. After that answer it asks again, for up to 60 s. It still passes only on the refusal for memory, and fails at once on any other answer.
