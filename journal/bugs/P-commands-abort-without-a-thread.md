# Commands abort when they get no thread

- **Found by** the tester who followed the manual, once, in `replace-node`.
- **Cause:** Four places asked all nodes at once with `scope.spawn`, which panics. So did the line of progress.
- **Fix:** One function does that, and does the work itself where it gets no thread.
- **Test:** `commands_work_with_no_thread_to_spare`. Its first draft passed without the fix, since the limit reached only nodes.
