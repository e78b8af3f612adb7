# H8: a restart in place could abort the node
Status: fixed

Found by the storage tester: with many connections to the peer port and one core, a node ended with SIGABRT after 27 and after 45 restarts.

**Cause.** The node calls `exec` with its threads running, and Linux refuses a new thread during an `exec`. Any thread that expected one then
panicked, which aborts the process if it comes before the kernel has ended that thread.

**Fix.** Just before the `exec`, `process::replace` sets a panic hook that parks the thread. That covers every place that starts a thread, in
libraries too. If the `exec` fails, the process ends with that error.

**Test.** `a_program_is_replaced_while_its_threads_start_threads`, in `cli/src/process.rs`. A first version lengthened the `exec` with many
arguments, and passed without the fix: they are copied before threads are refused. It now runs a script whose interpreter takes milliseconds to
find, and got SIGABRT without the hook. `restart-in-place-aborts` exits 0.

**Cost.** None.
