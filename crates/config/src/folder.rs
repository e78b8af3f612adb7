//! Where a node keeps things.
//!
//! ```text
//! forewarn.toml     the configuration
//! keys/             the node's certificate and key; keys/for-testing allows fault switches
//! keys/removed      the node has been removed, and never votes again
//! trust             the authorities and revocations that the node knows of; see `forewarn-peers`
//! lock/             keeps a second process out, and every release up to 0.4.0; see `lock.rs`
//! version           keeps out an executable that is too old for the cluster; see `version.rs`
//! added-settings    those that an earlier executable may ignore; see `added.rs`
//! remembered        a recent entry that the node has applied, which shows if data/ goes back
//! settled           the newest blocks that the node knows of, and since when
//! archive-mount     the archive's folder, once that has been seen to be a mount point
//! archive-folders   the node's own archive, and any former one that it still needs
//! archive-places    the same for shared archives
//! data-mount        empty; data/ has been a mount point. So too log-mount, store-mount and genesis-mount
//! data/unpacked     with which keys the data last started; see `packing.rs`
//! data/             everything else; empty it and the node fetches it again from its peers
//! ```

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use forewarn_types::tagged;

use crate::{ConfigError, FolderLock, NodeConfig, environment};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeFolder(PathBuf);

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

    pub fn archive_places_file(&self) -> PathBuf {
        self.0.join("archive-places")
    }

    pub fn archive_folders_file(&self) -> PathBuf {
        self.0.join("archive-folders")
    }

    pub fn settled_file(&self) -> PathBuf {
        self.0.join("settled")
    }

    /// Reads the configuration and takes the lock: the first step of anything that uses `data/`.
    /// Every migration comes after this, since no executable that would misread its result gets in then.
    pub fn open(&self) -> Result<(NodeConfig, FolderLock), ConfigError> {
        // Before the settings, of which a later version may have more.
        self.check_version()?;
        let (config, lock) = (self.config_to_run()?, FolderLock::take_to_run(&self.0)?);
        // A full disk must not keep the node down. `restart` then refuses to go back, and names the line.
        let _ = self.note_added_settings();
        Ok((config, lock.shut_out_old_releases(&self.0)?))
    }

    /// Removes what an interrupted check has left, whose links would keep old files' room. For the
    /// holder of the lock. What cannot be removed does no other harm.
    pub fn clear_scratch(&self) {
        // Up to 0.3.0, they were beside `data/`.
        for dir in [self.data(), self.0.clone()] {
            Self::SCRATCH.iter().for_each(|name| drop(fs::remove_dir_all(dir.join(name))));
        }
    }

    /// The file's settings alone.
    pub fn load_config(&self) -> Result<NodeConfig, ConfigError> {
        self.read_config([])
    }

    /// With those of this process's environment in their place.
    pub fn config_to_run(&self) -> Result<NodeConfig, ConfigError> {
        self.read_config(std::env::vars_os())
    }

    fn read_config(
        &self,
        variables: impl IntoIterator<Item = (OsString, OsString)>,
    ) -> Result<NodeConfig, ConfigError> {
        let path = self.config_file();
        let bytes = fs::read(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::NotADirectory => {
                ConfigError::NotANodeFolder(self.0.clone())
            }
            _ => failed(&path)(error),
        })?;
        let is_added = |name: &str| self.added_settings().iter().any(|it| it == name);
        // Lossy, so that a comment in another encoding is harmless, and anything else has its line.
        let source = String::from_utf8_lossy(&bytes);
        let parse = |source: &str| NodeConfig::parse_later(source, self.allows_faults(), is_added);
        let config = parse(&source).map_err(|mistake| ConfigError::Mistake { path, mistake })?;
        Ok(environment::laid_over(&source, variables, parse)?.unwrap_or(config))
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
    pub fn note_removed(&self) -> Result<(), ConfigError> {
        make_mark(&self.removal_mark())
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

/// Whether `error` says that a folder is full or read-only, and not that anything is wrong with it.
pub fn is_unwritable(error: &io::Error) -> bool {
    use io::ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    matches!(error.kind(), PermissionDenied | QuotaExceeded | ReadOnlyFilesystem | StorageFull)
}

/// Replaces a file atomically and durably, making its folder if need be.
pub fn replace_file(path: &Path, text: &(impl AsRef<[u8]> + ?Sized)) -> Result<(), ConfigError> {
    let write = || {
        make_folder(parent(path))?;
        let draft = path.with_added_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(text.as_ref())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(parent(path))?.sync_all()
    };
    write().map_err(failed(path))
}

/// Reads a small file that [`tagged::seal`] made. `None` only if there is no such file: one that is damaged or
/// cannot be read may have held anything.
pub fn read_sealed<T: for<'b> minicbor::Decode<'b, ()>>(
    path: &Path,
    magic: &[u8; 8],
) -> Result<Option<T>, ConfigError> {
    let damaged = |why| io::Error::new(io::ErrorKind::InvalidData, format!("it is damaged: {why}"));
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => file.and_then(|it| tagged::unseal(magic, &it).map(Some).map_err(damaged)),
    }
    .map_err(failed(path))
}

/// Durably makes an empty file. So it needs no room, cannot be damaged, and several may make it at once.
pub(crate) fn make_mark(path: &Path) -> Result<(), ConfigError> {
    let made = File::create(path).and_then(|mark| mark.sync_all());
    made.and_then(|()| File::open(parent(path))?.sync_all()).map_err(failed(path))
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

#[test]
fn only_a_missing_file_counts_as_none() {
    let (dir, magic) = (tempfile::tempdir().unwrap(), b"FWTEST\0\x01");
    let (path, sound) = (dir.path().join("file"), tagged::seal(magic, &7));
    assert_eq!(read_sealed::<u32>(&path, magic).unwrap(), None);
    replace_file(&path, &sound).unwrap();
    assert_eq!(read_sealed(&path, magic).unwrap(), Some(7));
    for bytes in 0..sound.len() {
        fs::write(&path, &sound[..bytes]).unwrap();
        assert!(read_sealed::<u32>(&path, magic).unwrap_err().to_string().contains("damaged"));
    }
    assert!(read_sealed::<u32>(dir.path(), magic).is_err());
}
