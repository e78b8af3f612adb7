# After an upgrade, a forced start lifts a `disallow`

- **Found by** the upgrade tester.
- **Showed:** The barred sender paid 10 times in 10, though the head had the order.
- **Cause:** The archive's last entry was from before `finalize-upgrade`, so the start went back to version 5. At that version `Reinstate` ignores bars. The refusal in `resume` went by the head's version, and missed this.
- **Fix:** The decrees have the version, and `Reinstate` raises the state to it. Every node had supported it, and their folders refuse an older executable anyway. In a cluster that is still at version 5, nodes keep their notes until the leader has given the last `disallow` again, and it is in a block.
- **Test:** `an_upgrade_that_was_finalized_stays_so_…`; `before_version_6_the_last_bar_is_given_again_…`.
- **Replaced test:** The second demanded a refusal for any bar at version 5. It now demands that one comes back, and a refusal for two. Another model checked the change.
- **Cost:** Under a leader of 0.5.0, upgraded nodes that owe a bar wait until the lead moves, or an operator gives an order.
