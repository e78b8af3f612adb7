# A test took the last replica for the one that finds no follower
Status: fixed

**Found by** a full run of CI, where `a_replica_that_no_follower_has_room_for_…` waited 90 s for replica 12 to follow another replica.

**Cause.** Two followers have eight places for nine replicas. The logs show that replica 10 followed replica 4, which left a follower's place for 12. A new replica searches before the order that adds it, and is refused. Replica 10 found its source 80 ms after that order, so the order probably came after it had tried the followers, and before it tried the replicas. The manual allows either source.

**Fix.** The test uses the last replica that follows another, and requires that no follower feeds over four.

**Cost.** None to the product.
