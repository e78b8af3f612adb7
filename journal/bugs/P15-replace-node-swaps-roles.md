# `replace-node` replaces a member by a replica
Status: fixed

**Found by** the design reviewer, a model. From a folder older than a promotion, six members became five.

**Cause.** The role was read before the folder had been brought up to date.

**Fix.** It is read afterwards. With no leader, the newest log of any node says whether it is a member.

**Test.** `a_replacement_has_the_role_and_the_settings_that_the_cluster_has_now`.

**Cost.** None.
