//! A mount point whose volume is away looks like a new volume, so each that is seen mounted is noted.

use std::io;
use std::path::Path;

use forewarn_config::{is_mount_point, is_unmounted};
use forewarn_disk::Disk;
use parking_lot::Mutex;

use crate::PathList;

#[derive(Clone)]
pub struct Mounts(pub PathList);

impl Mounts {
    pub fn of_archives(node_dir: &Path) -> Self {
        Self(PathList(node_dir.join("archive-mount")))
    }

    /// Fails if `dir` has been a mount point, and is none now.
    fn check(&self, disk: &Disk, dir: &Path) -> io::Result<()> {
        static WRITING: Mutex<()> = Mutex::new(());
        let is_noted = self.0.read()?.contains(dir);
        if is_noted && is_unmounted(dir)? {
            return Err(io::Error::other(format!(
                "its volume is not mounted. If {} is a plain folder from now on, remove {}",
                dir.display(),
                self.0.0.display()
            )));
        } else if !is_noted && is_mount_point(dir)? {
            let _turn = WRITING.lock();
            let mut noted = self.0.read()?;
            noted.insert(dir.into());
            // A full disk is no reason not to archive.
            let _ = self.0.write(disk, &noted);
        }
        Ok(())
    }

    /// The same for each folder on the way to `dir`.
    pub fn check_path(&self, disk: &Disk, dir: &Path) -> io::Result<()> {
        dir.ancestors().filter(|it| it.parent().is_some()).try_for_each(|it| self.check(disk, it))
    }

    /// The same for an archive's folder. One that is in use may have been moved off a parent's volume.
    pub fn check_archive(&self, disk: &Disk, dir: &Path) -> io::Result<()> {
        self.check(disk, dir)?;
        let above = |it: &Path| it.parent().map_or(Ok(()), |it| self.check_path(disk, it));
        above(dir).and_then(|()| above(&dir.canonicalize()?)).or_else(|why| {
            let is_used = |it: std::fs::DirEntry| {
                it.file_name().to_string_lossy().starts_with("node-")
                    || it.path().join("archive").is_file()
            };
            if dir.read_dir()?.flatten().any(is_used) { Ok(()) } else { Err(why) }
        })
    }
}
