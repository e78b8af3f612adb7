//! What comes before a node opens its data, and the watch that it then keeps on its folders.
//!
//! A node never judges a folder whose volume is away. A run works on the folders that it opened, and when a
//! path comes to lead elsewhere, it starts again and judges what is there.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use forewarn_config::{ConfigError, NodeFolder};
use forewarn_disk::{Disk, Fault};
use forewarn_recovery::{Failure, UNREADABLE_MS};
use forewarn_types::alarm;

use crate::Node;

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Only the restart waits for this. No write follows the path meanwhile.
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

/// What became of the data folders in [`pin`].
pub(crate) enum Pinned {
    /// These are absent, and could not be made, as on a full disk.
    AllBut(Vec<PathBuf>),
    /// A volume is away or failing, so this run does not open its data.
    None,
}

pub(crate) fn pin(folder: &NodeFolder, disk: Disk) -> Result<(Disk, Pinned)> {
    match try_pin(folder, disk.clone()) {
        Ok((disk, absent)) => Ok((disk, Pinned::AllBut(absent))),
        Err(error) if may_pass(&error) => Ok((disk, Pinned::None)),
        Err(error) => bail!(error),
    }
}

fn try_pin(folder: &NodeFolder, mut disk: Disk) -> Result<(Disk, Vec<PathBuf>), ConfigError> {
    folder.check_mounts()?;
    let mut absent = Vec::new();
    for dir in folder.data_folders() {
        let _ = disk.volume().create_dir(&dir);
        match disk.pinned(&dir) {
            Ok(pinned) => disk = pinned,
            Err(error) if Fault::of(&error) == Some(Fault::Missing) => absent.push(dir),
            Err(error) => return Err(ConfigError::Io { path: folder.dir().into(), error }),
        }
    }
    // One may have gone since.
    folder.check_mounts().map(|()| (disk, absent))
}

impl Node {
    /// Blocks until the folder is mounted, unpacked and durable.
    pub(crate) fn prepare_folder(self: &Arc<Self>) -> Result<()> {
        let Self { folder, disk, .. } = &**self;
        let Pinned::AllBut(absent) = &self.pinned else {
            self.waiting_while(may_pass, || try_pin(folder, disk.clone()))?;
            tracing::info!("the data folder is there now; the node restarts");
            return self.start_again();
        };
        self.watch_folders(absent.clone())?;
        let keys_note = self.waiting_while(may_pass, || folder.unpack())?;
        folder.clear_scratch();
        if let Some(note) = keys_note {
            thread::Builder::new().name("keys-note".into()).spawn(move || {
                while note.write().is_err() {
                    thread::sleep(RETRY_DELAY);
                }
            })?;
        }
        self.sync_folder()
    }

    /// Comes before any vote but an emptied disk's: a power cut could otherwise take the settings, the keys and the
    /// genesis of a folder that was copied here moments ago, on every node at once.
    fn sync_folder(&self) -> Result<()> {
        let Err(error) = self.folder.sync() else { return Ok(()) };
        tracing::error!(
            "cannot sync the node's folder, so the disk may have lost files that were just written or \
             copied there. The node restarts once it can, and reads them again: {error}"
        );
        thread::sleep(RETRY_DELAY);
        self.waiting_while(|_| true, || self.folder.sync())?;
        self.start_again()
    }

    fn start_again(&self) -> Result<()> {
        self.damaged.send_replace(true);
        bail!("the node must start again")
    }

    fn watch_folders(self: &Arc<Self>, absent: Vec<PathBuf>) -> Result<()> {
        let (node, mut is_noted) = (self.clone(), self.folder.note_mounts().is_ok());
        thread::Builder::new().name("volumes".into()).spawn(move || {
            let change = loop {
                thread::sleep(WATCH_INTERVAL);
                is_noted = is_noted || node.folder.note_mounts().is_ok();
                let new = absent.iter().find(|dir| dir.exists());
                let new = new.map(|dir| format!("{} has appeared", dir.display()));
                if let Some(change) = node.displacement().or(new) {
                    break change;
                }
            };
            tracing::error!("{change}; the node restarts");
            node.damaged.send_replace(true);
        })?;
        Ok(())
    }

    /// Says which path no longer leads to the folder that this run opened.
    pub(crate) fn displacement(&self) -> Option<String> {
        let error = self.disk.volume().check_in_place().err()?;
        matches!(Fault::of(&error), Some(Fault::Foreign | Fault::Missing))
            .then(|| error.to_string())
    }

    /// Repeats `attempt`, with an alarm, while its error `is_waited_for`.
    fn waiting_while<T>(
        &self,
        is_waited_for: impl Fn(&ConfigError) -> bool,
        attempt: impl Fn() -> Result<T, ConfigError>,
    ) -> Result<T, ConfigError> {
        let mut votes_at = None;
        loop {
            match attempt() {
                Err(error) if is_waited_for(&error) => {
                    // A volume that is only away may have the one copy of a block.
                    let patience = Duration::from_millis(UNREADABLE_MS);
                    if matches!(error, ConfigError::Io { .. })
                        && Instant::now() >= *votes_at.get_or_insert(Instant::now() + patience)
                    {
                        self.site.recovery.vote_by_record(self.remembered.past.remembered);
                    }
                    self.site.recovery.hold_up(Some(failure(error)));
                    thread::sleep(RETRY_DELAY);
                }
                outcome => {
                    self.site.recovery.hold_up(None);
                    return outcome;
                }
            }
        }
    }
}

fn may_pass(error: &ConfigError) -> bool {
    match error {
        ConfigError::NotMounted { .. } => true,
        ConfigError::Io { error, .. } => Fault::of(error) == Some(Fault::Unreadable),
        _ => false,
    }
}

fn failure(error: ConfigError) -> Failure {
    match error {
        ConfigError::NotMounted { .. } => {
            alarm!(VolumeNotMounted, "one of its volumes is not mounted").in_full(error).into()
        }
        ConfigError::Io { path, error } => Failure::from(error).context(path.display()),
        error => Failure::other(error),
    }
}
