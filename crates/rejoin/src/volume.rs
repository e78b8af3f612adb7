//! The node's own second volume. Its archive is in a folder named after the node, so that several can share one.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use forewarn_disk::Disk;
use forewarn_log::Far;
use forewarn_types::NodeId;
use metrics::gauge;

use crate::Mounts;

#[derive(Clone)]
pub struct Volume {
    root: PathBuf,
    pub dir: PathBuf,
    /// The same with no symbolic link, once it has been seen.
    pub real_dir: Arc<OnceLock<PathBuf>>,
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
        self.root.metadata().and_then(|_| self.mounts.check(&self.disk, &self.root))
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
        let _ = self.real_dir.set(self.dir.canonicalize()?);
        Ok(())
    }
}

fn folder_of(root: &Path, id: NodeId) -> PathBuf {
    root.join(format!("node-{id}"))
}
