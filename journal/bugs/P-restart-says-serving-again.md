# `restart` says "serving again" of a node that is not

- **Found by** a tester, as a lead.
- **Cause:** Any alarm that refuses payments ended the wait, so that a halted cluster could be restarted. So a setting that put each node out of service would have been rolled over all. The trial also passed an archive's key file that was missing.
- **Fix:** A new alarm is waited out, and stops the command at its timeout. One from before the restart is printed in place of those words. The trial reads the key, and the buckets' variables.
- **Test:** `a_node_that_comes_back_with_an_alarm_is_not_serving_again`; `settings_that_would_take_a_node_out_are_refused`.
