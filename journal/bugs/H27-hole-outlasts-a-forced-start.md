# A hole in an old segment outlasts a forced start

**Open,** and already a known issue. No fix has been tried.

Some change in 0.6.0 shifted the simulation's draws, and two seeds of `lost_nodes_that_return_with_entries_that_were_given_up_change_nothing` then failed. The guess that it was the donors' turns proved wrong, and the change was not found.

- **Seed 90 is this bug.** The only survivor lacks entry 329, and no force gives up a sealed entry. An excuse for all seeds was proposed, and rejected as weaker. That seed alone is now expected to fail, for that cause.
- **Seed 74 was the test's mistake.** A returning disk was rewritten only up to its first hole, a fault that nobody drew. It now returns with its own files.
