# A confirmed `disallow` is not in an absent member's volume

- **Found by** the tester of the restore's fixes.
- **Showed:** One member was down, and `disallow` succeeded. After a restore from that member's own volume, the sender paid 10 times in 10.
- **Cause:** `await_archives` left out members that gave no answer.
- **Fix:** It waits for each member that the cluster's state lists with a volume, as for any archive that is away. It also asks members that an old folder lacks.
- **Test:** `operator/going_back/`: `an_order_is_not_confirmed_while_a_member_with_a_volume_is_down`.
- **Cost:** While such a member is down, restricting commands take 20 s and exit 1, though their orders hold at once.
