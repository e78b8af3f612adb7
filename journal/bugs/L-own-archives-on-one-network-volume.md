# Nodes trimmed onto one shared disk that nobody had declared durable

Status: fixed for the usual network file systems, and not run on one

**Found by** the review of promises.

**Cause.** One folder with no other setting is each node's own archive. If that folder is one NFS export, five copies are on one disk, and each node trims on its own copy's word.

**Fix.** A node asks what kind of file system its volume is, and whose folders are on it. If it is a network one with most voters' folders, the node keeps every block, and `archive-unshared` names the ways on.

**Not covered.** FUSE may be local or not, and five exports of one disk look like five disks. Nodes that share a local disk share a machine, and trim as before.

**Test.** `only_folders_on_the_volume_itself_count_as_sharing_it` in `crates/rejoin/src/volume.rs`. It cannot mount NFS, so the recognition of the file system is untested.

**Cost.** Such clusters stop trimming at the upgrade, until they are given one setting.
