//! The volumes under a node's folder: whether they are mounted, and whether they hold what they were given.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, AtFlags, CWD, StatxAttributes, StatxFlags, fadvise, statx, syncfs};

use crate::folder::{failed, make_mark};
use crate::{ConfigError, NodeFolder};

impl NodeFolder {
    /// `data/`, and those in it that may be volumes of their own.
    pub fn data_folders(&self) -> [PathBuf; 4] {
        let data = self.data();
        [data.clone(), data.join("log"), data.join("store"), data.join("genesis")]
    }

    /// Fails if one of them has been a mount point, and is none now. It would pass for an emptied disk.
    pub fn check_mounts(&self) -> Result<(), ConfigError> {
        for dir in self.data_folders() {
            let mark = self.mount_mark(&dir);
            if mark.try_exists().map_err(failed(&mark))?
                && is_unmounted(&dir).map_err(failed(&dir))?
            {
                return Err(ConfigError::NotMounted { dir, mark });
            }
        }
        Ok(())
    }

    /// Durably notes which of them are mount points now.
    pub fn note_mounts(&self) -> Result<(), ConfigError> {
        for dir in self.data_folders() {
            if is_mount_point(&dir).map_err(failed(&dir))? {
                make_mark(&self.mount_mark(&dir))?;
            }
        }
        Ok(())
    }

    fn mount_mark(&self, dir: &Path) -> PathBuf {
        self.dir().join(format!("{}-mount", dir.file_name().unwrap_or_default().display()))
    }

    /// Makes all that the folder holds durable. Whoever copied or edited it need not have.
    ///
    /// Linux reports a lost write once, and keeps its page as if it were stored. So after a failure,
    /// each file that lost one is written again, and all are dropped from the page cache: whoever reads them
    /// after a later success sees what the disk has.
    pub fn sync(&self) -> Result<(), ConfigError> {
        let own = [self.dir().into(), self.config_file(), self.keys()];
        let (paths, mut volumes) = ([&own[..], &self.data_folders()].concat(), HashSet::new());
        let mut sync = |path: &Path| {
            if path.try_exists()? {
                let file = File::open(path)?;
                if volumes.insert(file.metadata()?.dev()) {
                    syncfs(file)?;
                }
            }
            Ok(())
        };
        let synced = paths.iter().try_for_each(|path| sync(path).map_err(failed(path)));
        // Another program may have been given the volume's error. Each file keeps its own, so ask those that
        // no peer may have.
        let is_new = !self.remembered_file().exists();
        let asked = if is_new { &paths[1..] } else { &own[1..] };
        synced
            .and_then(|()| files(asked).try_for_each(|it| check_writes(&it).map_err(failed(&it))))
            .inspect_err(|_| files(&paths).for_each(|path| rescue(&path)))
    }
}

/// Whether `dir` is the root of a mount, or a link to another volume. False if it is absent.
pub fn is_mount_point(dir: &Path) -> io::Result<bool> {
    if !dir.try_exists()? {
        return Ok(false);
    }
    let device = |path: &Path| path.metadata().map(|folder| folder.dev());
    let above = std::path::absolute(dir)?.parent().map(device).transpose()?;
    // A bind mount may be of the same device.
    Ok(is_mount_root(dir)? && !is_bound_to_itself(dir)? || above != Some(device(dir)?))
}

/// Whether a folder that was noted as a mount point lacks its volume. 0.5.0 and earlier also noted one that was
/// only bound to itself, so such a one passes if a node is using it.
pub fn is_unmounted(dir: &Path) -> io::Result<bool> {
    let was_never_one = || {
        Ok::<_, io::Error>(is_bound_to_itself(dir)? && dir.read_dir()?.flatten().any(is_a_nodes))
    };
    Ok(!(dir.try_exists()? && (is_mount_point(dir)? || was_never_one()?)))
}

/// Whether it is one of those by which an archive's folder, `data/` or a folder in that is known.
fn is_a_nodes(entry: fs::DirEntry) -> bool {
    let name = entry.file_name().to_string_lossy().into_owned();
    matches!(&*name, "log" | "genesis" | "manifest")
        || name.starts_with("node-")
        || name.ends_with(".log")
        || entry.path().join("archive").is_file()
}

/// As systemd does with each of a unit's `ReadWritePaths`. The parent's entry names the folder beneath a mount.
fn is_bound_to_itself(dir: &Path) -> io::Result<bool> {
    let (real, own) = (dir.canonicalize()?, dir.metadata()?);
    let (Some(parent), true) = (real.parent(), is_mount_root(dir)?) else { return Ok(false) };
    let is_own = |it: fs::DirEntry| it.ino() == own.ino() && it.path() == real;
    // A node may not be allowed to list the parent.
    Ok(parent.metadata()?.dev() == own.dev()
        && parent.read_dir().is_ok_and(|all| all.flatten().any(is_own)))
}

fn is_mount_root(dir: &Path) -> io::Result<bool> {
    let attributes = statx(CWD, dir, AtFlags::empty(), StatxFlags::empty())?.stx_attributes;
    Ok(attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// It follows no link below `paths`, since the archive may hang.
fn files(paths: &[PathBuf]) -> impl Iterator<Item = PathBuf> {
    let mut left = paths.to_vec();
    std::iter::from_fn(move || {
        loop {
            let path = left.pop()?;
            let Ok(entries) = fs::read_dir(&path) else { return Some(path) };
            let is_plain = |kind: fs::FileType| kind.is_file() || kind.is_dir();
            let plain = entries.flatten().filter(|it| it.file_type().is_ok_and(is_plain));
            left.extend(plain.map(|it| it.path()));
        }
    })
}

/// Fails if the file has lost a write, and writes it again. What cannot be opened misleads nobody.
fn check_writes(path: &Path) -> io::Result<()> {
    let Ok(mut file) = File::open(path) else { return Ok(()) };
    let Err(error) = file.sync_data() else { return Ok(()) };
    // Its file system takes no writes.
    if matches!(error.kind(), io::ErrorKind::InvalidInput | io::ErrorKind::ReadOnlyFilesystem) {
        return Ok(());
    }
    if let Ok(mut same) = File::options().write(true).open(path) {
        // As `dyn`, so that the bytes come from the cache, and the kernel does not copy blocks.
        let _ = io::copy(&mut file as &mut dyn io::Read, &mut same);
        let _ = same.sync_data();
    }
    Err(error)
}

fn rescue(path: &Path) {
    let _ = check_writes(path);
    let _ = File::open(path).map(|file| fadvise(file, 0, None, Advice::DontNeed));
}
