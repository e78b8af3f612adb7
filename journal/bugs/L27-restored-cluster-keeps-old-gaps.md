# A restored cluster keeps its ancestor's gaps

- **Found by** the design reviewer, and the testers of archives and leads.
- **Showed:** It thinned write sets that a whole backup had given back. From a thin archive it took history for whole.
- **Cause:** The marks came from the cluster's state, which goes back, while objects do not.
- **Fix:** The bequest has the gaps that the restore finds, and ends the order to thin. A restored cluster begins at its executable's newest version, so no rule is needed for version 5. A cluster that 0.5.0 restored carries out no order to thin unless its records show that order after the founding. `finalize-upgrade` ends any other, with the marks of gaps that it does not have.
- **Test:** `operator/going_back/`: `a_restored_cluster_lacks_just_…`, and `crates/cluster/tests/heirs.rs`.
- **Cost:** A restore that leaves old blocks in place lists every period: about five requests each. Nodes of 0.5.0 cannot run what 0.6.0 has restored. An own order that is older than the last 128 must be given again.
