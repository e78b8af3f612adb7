//! The lock that keeps a second process out of a folder, and the releases up to 0.4.0 for good.
//!
//! ```text
//! lock        a file, held with flock, in a folder that those releases may still use
//! lock/lock   the same in any other
//! ```
//!
//! They take a format that they do not know for damage, and would cut or mend it. But their first step
//! in a node's folder or a backup is to open `lock` for writing, which fails if that is a folder.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::folder::failed;
use crate::{ConfigError, NodeFolder, is_unwritable, make_folder};

const LOCK: &str = "lock";
const NO_FOLLOW: i32 = rustix::fs::OFlags::NOFOLLOW.bits().cast_signed();
/// For any holder of a lock: one that was just killed or signalled has not said so yet.
const HOLDER_WAIT: Duration = Duration::from_secs(1);
/// For a holder that is stopping. It is well over what draining clients and handing over can take.
const LEAVER_WAIT: Duration = Duration::from_secs(30);
const LEAVING_NOTE: &str = "stopping";

/// The folder is this process's until this is dropped or the process ends, however it ends.
#[derive(Debug)]
#[must_use = "dropping the lock lets another process in"]
pub struct FolderLock {
    file: File,
    /// Locked too: the folders that hold the file, since a copy may replace it, and any earlier file.
    others: Vec<File>,
}

impl FolderLock {
    /// Locks any existing folder that is not too new, and notes this process's id in it for the next one's error.
    /// Waits for a holder that is stopping, so that a start may follow a stop at once.
    pub fn take(dir: &Path) -> Result<Self, ConfigError> {
        NodeFolder::new(dir).check_version()?;
        Self::hold(dir, Self::create(dir)?)
    }

    /// Durably makes the releases up to 0.4.0 refuse `dir`. It comes before any other write there.
    pub fn shut_out_old_releases(mut self, dir: &Path) -> Result<Self, ConfigError> {
        if is_shut(dir) {
            return Ok(self);
        }
        reset(dir)?;
        let mut lock = Self::hold_with(dir, Self::create(dir)?, None)?;
        self.others.push(self.file);
        lock.others.append(&mut self.others);
        Ok(lock)
    }

    fn create(dir: &Path) -> Result<File, ConfigError> {
        let (path, mut options) = (lock_file(dir), File::options());
        options.write(true).create(true).truncate(false).custom_flags(NO_FOLLOW);
        options.open(&path).map_err(failed(&path))
    }

    /// The same for a node, which waits with an alarm for a volume that has turned read-only.
    pub(crate) fn take_to_run(dir: &Path) -> Result<Self, ConfigError> {
        match Self::take(dir) {
            Err(ConfigError::Io { path, error })
                if error.kind() == io::ErrorKind::ReadOnlyFilesystem =>
            {
                match File::open(&path).map(|file| Self::hold(dir, file)) {
                    Ok(held @ (Ok(_) | Err(ConfigError::InUse { .. }))) => held,
                    _ => Err(ConfigError::Io { path, error }),
                }
            }
            taken => taken,
        }
    }

    fn hold(dir: &Path, file: File) -> Result<Self, ConfigError> {
        Self::hold_with(dir, file, File::open(dir).ok())
    }

    fn hold_with(dir: &Path, mut file: File, outer: Option<File>) -> Result<Self, ConfigError> {
        let open_inner = || File::options().read(true).custom_flags(NO_FOLLOW).open(dir.join(LOCK));
        let inner = is_shut(dir).then(open_inner).and_then(Result::ok);
        // What root made would keep the folder's owner out. Nobody else may give a file away.
        for made in inner.iter().chain([&file]) {
            let _ = dir.metadata().and_then(|it| fchown(made, Some(it.uid()), Some(it.gid())));
        }
        Self::wait(dir, || file.try_lock())?;
        let others = Vec::from_iter(outer.into_iter().chain(inner));
        for folder in &others {
            Self::wait(dir, || match folder.try_lock() {
                held @ Err(TryLockError::WouldBlock) => held,
                // Not every file system can lock a folder.
                _ => Ok(()),
            })?;
        }
        // The note is a courtesy: a full disk must not keep a node from starting.
        let _ = file.set_len(0).and_then(|()| writeln!(file, "{}", std::process::id()));
        Ok(Self { file, others })
    }

    /// The same for a process that leaves the folder as it is, and so need not be able to write there.
    pub fn take_to_read(dir: &Path) -> Result<Self, ConfigError> {
        match Self::take(dir) {
            Err(ConfigError::Io { path, error }) if is_unwritable(&error) => {
                let file = File::open(&path).or_else(|_| File::open(dir)).map_err(failed(dir))?;
                Self::wait(dir, || file.try_lock_shared()).map(|()| Self { file, others: vec![] })
            }
            taken => taken,
        }
    }

    fn wait(dir: &Path, lock: impl Fn() -> Result<(), TryLockError>) -> Result<(), ConfigError> {
        let (path, started) = (lock_file(dir), Instant::now());
        while let Err(error) = lock() {
            if let TryLockError::Error(error) = error {
                return Err(failed(&path)(error));
            }
            let notes = fs::read_to_string(&path).unwrap_or_default();
            let leaving = notes.lines().any(|line| line == LEAVING_NOTE);
            if started.elapsed() > if leaving { LEAVER_WAIT } else { HOLDER_WAIT } {
                let pid = notes.lines().next().and_then(|line| line.parse::<u32>().ok());
                let holder = pid.map(|pid| format!(" (pid {pid})")).unwrap_or_default();
                return Err(ConfigError::InUse { dir: dir.into(), holder });
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    /// Tells the next process that the folder will soon be free.
    pub fn note_stopping(&self) {
        let _ = writeln!(&self.file, "{LEAVING_NOTE}");
    }
}

fn is_shut(dir: &Path) -> bool {
    dir.join(LOCK).symlink_metadata().is_ok_and(|it| it.is_dir())
}

fn lock_file(dir: &Path) -> PathBuf {
    if is_shut(dir) { dir.join(LOCK).join(LOCK) } else { dir.join(LOCK) }
}

/// Leaves `lock` an empty folder, so that a copy of `dir` replaces no running node's lock.
pub(crate) fn reset(dir: &Path) -> Result<(), ConfigError> {
    let path = lock_file(dir);
    match fs::remove_file(&path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => make_folder(&dir.join(LOCK)),
    }
    .map_err(failed(&path))
}
