//! What `restore` needs of a backup. `verify` and `replay` ask the same, so that they pass no backup
//! that it would refuse.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use forewarn_config::{FolderLock, NodeConfig, NodeFolder};
use forewarn_disk::Disk;
use forewarn_ledger::Folders;
use forewarn_log::Log;

use super::CLUSTER_FILE;
use super::notes::{NOTES_FILE, Notes};
use crate::process::say;

/// A backup that is open for reading.
pub struct Source {
    pub notes: Option<Notes>,
    pub settings: Option<NodeConfig>,
    /// The block to restore to.
    pub head: u64,
    /// The backup's last block, as far as anything shows.
    pub last: u64,
    pub wrong_block: Option<u64>,
    _lock: FolderLock,
}

impl Source {
    pub fn open(from: &Path, to_block: Option<u64>) -> Result<Self> {
        let (dir, folders) = (from.display(), Folders::new(&NodeFolder::new(from).data()));
        ensure!(
            from.join(CLUSTER_FILE).exists(),
            "{dir} is not a backup: it has no {CLUSTER_FILE}. If it is one that has lost that file, \
             an empty one lets it be restored"
        );
        let _lock = FolderLock::take_to_read(from)?;
        ensure!(folders.genesis_record().exists(), "the first backup into {dir} never finished");
        let (notes, settings) = read_notes(from).map_err(|error| {
            anyhow!(
                "{error:#}. Without it the chain can be restored, but not its settings, or a halt that 0.4.0 or earlier noted"
            )
        })?;
        if notes.is_none() {
            say(format_args!(
                "{dir} has no {NOTES_FILE}: settings, and any retired program or halt that 0.4.0 or earlier noted, are unknown"
            ));
        }
        let (log, damage) = forewarn_rejoin::read_backup_log(&folders, &Disk::cached()?)?;
        let (sound, noted) = (log.end().block, notes.as_ref().and_then(Notes::tip));
        // A log of an earlier version that is damaged may have reached any block.
        let last = noted.map(|(at, _)| at.block).or(damage.is_none().then_some(sound));
        let head = match (to_block.or(last), damage) {
            (Some(head), _) if head <= sound => head,
            (Some(head), None) if last <= Some(sound) => {
                bail!("the backup ends at block {sound}, before block {head}")
            }
            (_, damage) => bail!(
                "{}. With --to-block {sound} the blocks before that can be restored",
                damage.map_or("the log has lost its end".into(), |it| it.to_string())
            ),
        };
        let last = last.unwrap_or(sound).max(head);
        if last < sound {
            say(format_args!(
                "a run that did not finish added blocks, which --to-block {sound} takes"
            ));
        }
        let wrong_block = Notes::wrong_block(from, notes.as_ref())?;
        Ok(Self { notes, settings, head, last, wrong_block, _lock })
    }
}

/// Checks all of a backup but its chain. A node's folder passes.
pub fn check_if_backup(dir: &Path) -> Result<()> {
    let folder = NodeFolder::new(dir);
    if !dir.join(CLUSTER_FILE).exists() && folder.config_file().exists() {
        return Ok(());
    }
    let (source, shown) = (Source::open(dir, None)?, dir.display());
    let certificate = fs::read(dir.join(CLUSTER_FILE))
        .with_context(|| format!("cannot read {shown}/{CLUSTER_FILE}"))?;
    ensure!(
        source.notes.as_ref().and_then(|notes| notes.is_of(&certificate)) != Some(false),
        "{shown}/{CLUSTER_FILE} is damaged. The next `forewarn backup` writes it again"
    );
    let log = Folders::new(&folder.data()).log;
    ensure!(
        !Log::has_damaged_mark(&log),
        "{}/committed is damaged. The next `forewarn backup` writes it again",
        log.display()
    );
    // Only 0.1.0 wrote no notes, and it set no mark.
    ensure!(
        source.notes.is_some() || !Log::has_commit_mark(&log),
        "the backup has lost its {NOTES_FILE}. The next `forewarn backup` writes it again"
    );
    if let Some(wrong) = source.wrong_block {
        say(format_args!("the audit found block {wrong} wrong, so a restore needs --to-block"));
    }
    Ok(())
}

fn read_notes(from: &Path) -> Result<(Option<Notes>, Option<NodeConfig>)> {
    let Some(notes) = Notes::read(from)? else { return Ok((None, None)) };
    let path = from.join(NOTES_FILE);
    let settings = NodeConfig::parse(&notes.settings, false)
        .map_err(|mistake| anyhow!("the settings in {}, {mistake}", path.display()))?;
    forewarn_audit::inherit_retirements(&notes.retirements)
        .with_context(|| format!("the retired programs in {} are damaged", path.display()))?;
    Ok((Some(notes), Some(settings)))
}
