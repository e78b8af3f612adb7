//! Where a node keeps things, and the lock that keeps a second process out.
//!
//! ```text
//! forewarn.toml     the configuration
//! keys/             the node's certificate and key; keys/for-testing allows fault switches
//! keys/removed      the node has been removed, and never votes again
//! lock              held with flock by the process that has the folder open
//! remembered        a recent entry that the node has applied, which shows if data/ goes back
//! settled           a block that the node has known of for 2 s, and its hash
//! archive-mount     the archive's folder, once that has been seen to be a mount point
//! data/unpacked     with which keys the data last started; see `packing.rs`
//! data/             everything else; empty it and the node fetches it again from its peers
//! ```

use std::collections::HashSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::{ConfigError, NodeConfig};

/// For any holder of a lock: one that was just killed or signalled has not said so yet.
const HOLDER_WAIT: Duration = Duration::from_secs(1);
/// For a holder that is stopping. It is well over what draining clients and handing over can take.
const LEAVER_WAIT: Duration = Duration::from_secs(30);
const LEAVING_NOTE: &str = "stopping";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeFolder(PathBuf);

/// The folder is this process's until this is dropped or the process ends, however it ends.
#[derive(Debug)]
#[must_use = "dropping the lock lets another process in"]
pub struct FolderLock {
    file: File,
    /// Locked too, since a copy of the folder may replace the file.
    _dir: Option<File>,
}

impl NodeFolder {
    /// A check's folders in `data/`, for the store and the genesis. They hold links, and so share its volume.
    pub const SCRATCH: [&str; 2] = ["scratch-store", "scratch-genesis"];

    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self(dir.into())
    }

    pub fn dir(&self) -> &Path {
        &self.0
    }

    pub fn config_file(&self) -> PathBuf {
        self.0.join("forewarn.toml")
    }

    pub fn keys(&self) -> PathBuf {
        self.0.join("keys")
    }

    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    pub fn remembered_file(&self) -> PathBuf {
        self.0.join("remembered")
    }

    pub fn settled_file(&self) -> PathBuf {
        self.0.join("settled")
    }

    /// Reads the configuration and takes the lock: the first step of anything that uses `data/`.
    pub fn open(&self) -> Result<(NodeConfig, FolderLock), ConfigError> {
        Ok((self.load_config()?, FolderLock::take_to_run(&self.0)?))
    }

    /// Removes what an interrupted check has left, whose links would keep old files' room. For the
    /// holder of the lock. What cannot be removed does no other harm.
    pub fn clear_scratch(&self) {
        // Up to 0.3.0, they were beside `data/`.
        for dir in [self.data(), self.0.clone()] {
            Self::SCRATCH.iter().for_each(|name| drop(fs::remove_dir_all(dir.join(name))));
        }
    }

    /// Makes all that the folder holds durable. Whoever copied or edited it need not have.
    pub fn sync(&self) -> Result<(), ConfigError> {
        // Each may be on a volume of its own.
        let (data, mut volumes) = (self.data(), HashSet::new());
        let (log, store) = (data.join("log"), data.join("store"));
        let paths = [self.0.clone(), self.config_file(), self.keys(), data, log, store];
        paths.iter().filter(|path| path.exists()).try_for_each(|path| {
            let mut sync = || {
                let file = File::open(path)?;
                if volumes.insert(file.metadata()?.dev()) {
                    rustix::fs::syncfs(file)?;
                }
                Ok(())
            };
            sync().map_err(failed(path))
        })
    }

    pub fn load_config(&self) -> Result<NodeConfig, ConfigError> {
        let path = self.config_file();
        let bytes = fs::read(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::NotADirectory => {
                ConfigError::NotANodeFolder(self.0.clone())
            }
            _ => failed(&path)(error),
        })?;
        // Lossy, so that a comment in another encoding is harmless, and anything else has its line.
        NodeConfig::parse(&String::from_utf8_lossy(&bytes), self.allows_faults())
            .map_err(|mistake| ConfigError::Mistake { path, mistake })
    }

    /// Comments that an operator added are not kept.
    pub fn save_config(&self, config: &NodeConfig) -> Result<(), ConfigError> {
        replace_file(&self.config_file(), &config.to_string())
    }

    /// The mark lives with the keys, not in the configuration, so that settings copied from a test
    /// cluster cannot bring their own permission with them.
    pub fn allow_faults(&self) -> Result<(), ConfigError> {
        let (path, text) =
            (self.testing_mark(), "This cluster was made for testing, and accepts [faults].\n");
        fs::create_dir_all(self.keys()).and_then(|()| fs::write(&path, text)).map_err(failed(&path))
    }

    pub fn allows_faults(&self) -> bool {
        self.testing_mark().exists()
    }

    /// The mark lives with the keys, since they are what a node votes with. It outlasts `data/`.
    /// It is empty, so that it needs no room, and several may make it at once.
    pub fn note_removed(&self) -> Result<(), ConfigError> {
        let path = self.removal_mark();
        let made = File::create(&path).and_then(|mark| mark.sync_all());
        made.and_then(|()| File::open(self.keys())?.sync_all()).map_err(failed(&path))
    }

    pub fn is_removed(&self) -> Result<bool, ConfigError> {
        self.removal_mark().try_exists().map_err(failed(&self.removal_mark()))
    }

    pub(crate) fn removal_mark(&self) -> PathBuf {
        self.keys().join("removed")
    }

    fn testing_mark(&self) -> PathBuf {
        self.keys().join("for-testing")
    }
}

impl FolderLock {
    /// Locks any existing folder, and notes this process's id in it for the next one's error.
    /// Waits for a holder that is stopping, so that a start may follow a stop at once.
    pub fn take(dir: &Path) -> Result<Self, ConfigError> {
        let path = dir.join("lock");
        let flags = rustix::fs::OFlags::NOFOLLOW.bits().cast_signed();
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .custom_flags(flags)
            .open(&path);
        Self::hold(dir, file.map_err(failed(&path))?)
    }

    /// The same for a node, which waits with an alarm for a volume that has turned read-only.
    fn take_to_run(dir: &Path) -> Result<Self, ConfigError> {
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

    fn hold(dir: &Path, mut file: File) -> Result<Self, ConfigError> {
        // A file that root made would keep the folder's owner out. Nobody else may give one away.
        let _ = dir.metadata().and_then(|it| fchown(&file, Some(it.uid()), Some(it.gid())));
        Self::wait(dir, || file.try_lock())?;
        let _dir = File::open(dir).ok();
        Self::wait(dir, || match _dir.as_ref().map(File::try_lock) {
            Some(held @ Err(TryLockError::WouldBlock)) => held,
            // Not every file system can lock a folder.
            _ => Ok(()),
        })?;
        // The note is a courtesy: a full disk must not keep a node from starting.
        let _ = file.set_len(0).and_then(|()| writeln!(file, "{}", std::process::id()));
        Ok(Self { file, _dir })
    }

    /// The same for a process that leaves the folder as it is, and so need not be able to write there.
    pub fn take_to_read(dir: &Path) -> Result<Self, ConfigError> {
        match Self::take(dir) {
            Err(ConfigError::Io { path, error }) if is_unwritable(&error) => {
                let file = File::open(&path).or_else(|_| File::open(dir)).map_err(failed(dir))?;
                Self::wait(dir, || file.try_lock_shared()).map(|()| Self { file, _dir: None })
            }
            taken => taken,
        }
    }

    fn wait(dir: &Path, lock: impl Fn() -> Result<(), TryLockError>) -> Result<(), ConfigError> {
        let (path, started) = (dir.join("lock"), Instant::now());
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

/// Whether `error` says that a folder is full or read-only, and not that anything is wrong with it.
pub fn is_unwritable(error: &io::Error) -> bool {
    use io::ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    matches!(error.kind(), PermissionDenied | QuotaExceeded | ReadOnlyFilesystem | StorageFull)
}

/// Replaces a file atomically and durably, making its folder if need be.
pub fn replace_file(path: &Path, text: &str) -> Result<(), ConfigError> {
    let write = || {
        make_folder(parent(path))?;
        let draft = path.with_added_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(parent(path))?.sync_all()
    };
    write().map_err(failed(path))
}

/// Makes a folder, and those above it that are missing, so that a power cut keeps their names.
pub fn make_folder(dir: &Path) -> io::Result<()> {
    let is_missing = |dir: &&Path| !dir.as_os_str().is_empty() && !dir.exists();
    let missing: Vec<_> = dir.ancestors().take_while(is_missing).collect();
    fs::create_dir_all(dir)?;
    missing.into_iter().try_for_each(|dir| File::open(parent(dir))?.sync_all())
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

pub(crate) fn failed(path: &Path) -> impl FnOnce(io::Error) -> ConfigError {
    move |error| ConfigError::Io { path: path.into(), error }
}
