//! The node's own second volume. Its archive is in a folder named after the node, so that several can share one.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use forewarn_disk::Disk;
use forewarn_log::Far;
use forewarn_types::{Members, NodeId};
use metrics::gauge;
use parking_lot::Mutex;

use crate::Mounts;

/// What `statfs` calls NFS, SMB in its three forms, Ceph, Lustre, GPFS, GFS2 and OCFS2.
const NETWORKED: [u32; 9] = [
    0x6969,
    0x517b,
    0xfe53_4d42,
    0xff53_4d42,
    0x00c3_6400,
    0x0bd0_0bd0,
    0x4750_4653,
    0x0116_1970,
    0x7461_636f,
];

#[derive(Clone)]
pub struct Volume {
    root: PathBuf,
    pub dir: PathBuf,
    /// The same with no symbolic link, once it has been seen.
    pub real_dir: Arc<OnceLock<PathBuf>>,
    /// The nodes whose folders are on it, if several machines may mount it.
    sharers: Arc<Mutex<Vec<NodeId>>>,
    mounts: Mounts,
    disk: Disk,
    far: Arc<Far>,
}

impl Volume {
    pub(crate) fn new(root: &Path, id: NodeId, data: &Path, disk: &Disk, far: &Arc<Far>) -> Self {
        let dir = folder_of(root, id);
        disk.leave_out(&dir);
        Self {
            root: root.into(),
            dir,
            real_dir: Arc::default(),
            sharers: Arc::default(),
            mounts: Mounts::of_archives(&data.with_file_name("")),
            disk: disk.clone(),
            far: far.clone(),
        }
    }

    pub fn is_at(&self, dir: &PathBuf) -> bool {
        self.dir == *dir || self.real_dir.get() == Some(dir)
    }

    /// Another node's, if they share the volume, or the operator has mounted or linked it there.
    pub fn neighbour(&self, id: NodeId) -> Option<PathBuf> {
        let is_absent =
            |it: &PathBuf| it.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound);
        Some(folder_of(&self.root, id)).filter(|it| !is_absent(it))
    }

    /// Whether its loss would take most members' copies of history. Nodes that share a local disk share their
    /// machine too. It does no I/O.
    pub fn is_shared_by_most(&self, voters: &Members) -> bool {
        self.sharers.lock().iter().filter(|it| voters.contains(**it)).count() >= voters.majority()
    }

    /// Makes the node's folder, once the volume has shown within a deadline that it is there.
    pub fn prepare(&self) -> io::Result<()> {
        let own = self.clone();
        let prepared = self.far.run(move || own.ensure_mounted().and_then(|()| own.enter()));
        prepared.flatten().map_err(|error| {
            io::Error::other(format!("the archive {} is unusable: {error}", self.root.display()))
        })
    }

    fn ensure_mounted(&self) -> io::Result<()> {
        // It must be there, mounted or not.
        self.root.metadata().and_then(|_| self.mounts.check_archive(&self.disk, &self.root))
    }

    fn enter(&self) -> io::Result<()> {
        if let Ok(room) = rustix::fs::statvfs(&self.root) {
            let bytes = |blocks: u64| blocks as f64 * room.f_frsize as f64;
            gauge!("forewarn_archive_free_bytes").set(bytes(room.f_bavail));
            gauge!("forewarn_archive_size_bytes").set(bytes(room.f_blocks));
        }
        // On a volume that is frozen, even a folder that exists cannot be made without a wait.
        if !self.dir.is_dir() {
            // Not its parents: they are the operator's word that the volume is there.
            match fs::create_dir(&self.dir) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                    return Err(forewarn_archive::with_advice(error));
                }
                _ => {}
            }
        }
        // Even if an earlier run made it, which may have been killed just then.
        if fs::read_dir(&self.dir)?.next().is_none() {
            self.disk.sync_dir(&self.root)?;
        }
        let is_networked = NETWORKED.contains(&(rustix::fs::statfs(&self.dir)?.f_type as u32));
        let sharers = if is_networked { self.nodes_on_it()? } else { Vec::new() };
        *self.sharers.lock() = sharers;
        let _ = self.real_dir.set(self.dir.canonicalize()?);
        Ok(())
    }

    fn nodes_on_it(&self) -> io::Result<Vec<NodeId>> {
        let device = self.dir.metadata()?.dev();
        let owner = |entry: fs::DirEntry| {
            let id = entry.file_name().to_str()?.strip_prefix("node-")?.parse().ok()?;
            (entry.path().metadata().ok()?.dev() == device).then_some(id)
        };
        Ok(fs::read_dir(&self.root)?.flatten().filter_map(owner).collect())
    }
}

fn folder_of(root: &Path, id: NodeId) -> PathBuf {
    root.join(format!("node-{id}"))
}

#[test]
fn only_folders_on_the_volume_itself_count_as_sharing_it() {
    let [root, other] = [tempfile::tempdir(), tempfile::tempdir_in("/dev/shm")].map(Result::unwrap);
    let volume =
        Volume::new(root.path(), 0, &root.path().join("data"), &Disk::plain(), &Arc::default());
    let voters = Members((0..5).map(|id| forewarn_types::Member::new(id, "".into())).collect());
    [1, 7].iter().for_each(|it| fs::create_dir(folder_of(root.path(), *it)).unwrap());
    volume.enter().unwrap();
    let is_shared_if_networked = || {
        *volume.sharers.lock() = volume.nodes_on_it().unwrap();
        volume.is_shared_by_most(&voters)
    };
    std::os::unix::fs::symlink(other.path(), folder_of(root.path(), 2)).unwrap();
    assert!(!is_shared_if_networked());
    fs::create_dir(folder_of(root.path(), 3)).unwrap();
    assert!(is_shared_if_networked());
    volume.enter().unwrap();
    assert!(!volume.is_shared_by_most(&voters), "this disk is local");
}
