//! The backups of 0.4.0 and earlier. They are only read, until a run of `backup` has put all their blocks
//! in today's form beside them, and has checked that, and the upgrade is finalized.
//! `verify` passes none that `restore` would refuse.
//!
//! ```text
//! BACKUP/data/                as in a node's folder
//! BACKUP/cluster.pem          the certificate of the cluster that it is a backup of; no key
//! BACKUP/notes.json           its last block, its node's settings, the retired programs, and any wrong block
//! BACKUP/forewarn-replaced/   `data/`, while it is being deleted
//! ```

use std::fs;
use std::path::{Path, PathBuf};

use alloy_primitives::B256;
use anyhow::{Context, Result, anyhow, bail, ensure};
use forewarn_audit::{Record, Stopped, write_wrong_block};
use forewarn_config::{FolderLock, NodeConfig, NodeFolder};
use forewarn_disk::Disk;
use forewarn_ledger::Folders;
use forewarn_log::{Log, LogReader};
use forewarn_store::Checkpoint;

use super::notes::{NOTES_FILE, Notes};
use super::restore::{Kept, Source};
use crate::process::say;

const CLUSTER_FILE: &str = "cluster.pem";
/// No operator would give this name to something that is to be kept.
const DOOMED: &str = "forewarn-replaced";

/// One that a run of `backup` is to replace.
pub struct Outdated {
    dir: PathBuf,
    /// The last blocks that it holds or has held, which the cluster must have too.
    pub tips: Vec<(u64, B256)>,
    /// The upgrade is not finalized, and this is the only way back.
    pub stays: bool,
}

impl Outdated {
    /// Fails unless it is of the cluster with that `certificate`.
    pub fn find(dir: &Path, certificate: &str) -> Result<Option<Self>> {
        let (node, shown) = (NodeFolder::new(dir), dir.display());
        if !node.data().try_exists()? {
            return finish_deleting(dir).map(|()| None);
        }
        // Two clusters may share a genesis, and blocks too. Only their keys tell them apart.
        let notes = Notes::read(dir).context("choose a new folder")?;
        let is_noted = notes.as_ref().and_then(|it| it.is_of(certificate.as_bytes()));
        match is_noted
            .or(fs::read(dir.join(CLUSTER_FILE)).ok().map(|it| it == certificate.as_bytes()))
        {
            Some(true) => {}
            Some(false) => bail!(forewarn_archive::Error::OtherCluster(shown.to_string())),
            None => bail!("{shown} has a data folder, and is not a backup; choose a new folder"),
        }
        let (folders, mut tips) =
            (Folders::new(&node.data()), Vec::from_iter(notes.and_then(|it| it.tip())));
        let last = read_log(&folders).and_then(|(log, damage)| {
            damage.filter(|_| tips.is_empty()).map_or(Ok(()), Err)?;
            let record: &dyn Record = &Stopped::new(&node, log)?;
            Ok((record.end().block, record.block(record.end().block)?.hash))
        });
        match last {
            // Until a run has finished there is no backup to lose.
            Err(damage) if tips.is_empty() && folders.genesis_record().try_exists()? => {
                bail!(
                    "{damage:#}. Nothing shows that the cluster has what follows, so choose a new folder"
                )
            }
            last => tips.extend(last),
        }
        Ok(Some(Self { dir: dir.into(), tips, stays: false }))
    }

    /// Returns the earlier of that halt and any that it has.
    pub fn note_halt(&self, wrong_block: Option<u64>) -> Result<Option<u64>> {
        let own = Notes::wrong_block(&self.dir, Notes::read(&self.dir)?.as_ref())?;
        let wrong_block = wrong_block.into_iter().chain(own).min();
        write_wrong_block(&Disk::cached()?, &self.dir, wrong_block)?;
        Ok(wrong_block)
    }

    /// It is whole or gone, whenever the power is cut.
    pub fn delete(self) -> Result<()> {
        fs::rename(NodeFolder::new(&self.dir).data(), self.dir.join(DOOMED))?;
        Disk::plain().sync_dir(&self.dir)?;
        finish_deleting(&self.dir)
    }
}

fn finish_deleting(dir: &Path) -> Result<()> {
    if dir.join(DOOMED).try_exists()? {
        let files = [CLUSTER_FILE, NOTES_FILE].map(|it| dir.join(it));
        files.iter().filter(|it| it.exists()).try_for_each(fs::remove_file)?;
        write_wrong_block(&Disk::cached()?, dir, None)?;
        fs::remove_dir_all(dir.join(DOOMED))?;
    }
    Ok(())
}

/// The log as far as it is sound, and any sign that it once reached further. Versions before 0.4.0 left
/// no mark of its end, but none wrote the state before its blocks.
fn read_log(folders: &Folders) -> Result<(LogReader, Option<anyhow::Error>)> {
    let (log, damage) = Log::read_sound(&folders.log, Disk::cached()?)?;
    let stored = Checkpoint::read(&folders.store).map_or(0, |it| it.position.block);
    let loss = (stored > log.end().block)
        .then(|| anyhow!("the log has lost its end: the backup's state is at block {stored}"));
    Ok((log, damage.map(Into::into).or(loss)))
}

impl Source {
    pub fn earlier(from: &Path, to_block: Option<u64>) -> Result<Self> {
        let (dir, folders) = (from.display(), Folders::new(&NodeFolder::new(from).data()));
        ensure!(
            NodeFolder::new(from).data().exists() || from.join(CLUSTER_FILE).exists(),
            super::place::holds_nothing(&dir)
        );
        ensure!(
            from.join(CLUSTER_FILE).exists(),
            "{dir} is not a backup: it has no {CLUSTER_FILE}. If it is one that has lost that file, \
             an empty one lets it be restored"
        );
        let _lock = Some(FolderLock::take_to_read(from)?);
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
        let (log, damage) = read_log(&folders)?;
        let (sound, noted) = (log.end().block, notes.as_ref().and_then(Notes::tip));
        // A log of an earlier version that is damaged may have reached any block.
        let last = noted.map(|it| it.0).or(damage.is_none().then_some(sound));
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
        let (kept, retirements) = (
            Kept::Earlier(Stopped::new(&NodeFolder::new(from), log)?),
            notes.map(|it| it.retirements),
        );
        Ok(Self { kept, retirements, settings, head, last, wrong_block, _lock })
    }
}

/// Checks all of a backup but its chain. A node's folder passes. Returns any wrong block.
pub fn check_if_backup(dir: &Path) -> Result<Option<u64>> {
    let folder = NodeFolder::new(dir);
    if !dir.join(CLUSTER_FILE).exists() && folder.config_file().exists() {
        return Ok(None);
    }
    let (source, shown) = (Source::earlier(dir, None)?, dir.display());
    let notes = Notes::read(dir)?;
    let certificate = fs::read(dir.join(CLUSTER_FILE))
        .with_context(|| format!("cannot read {shown}/{CLUSTER_FILE}"))?;
    ensure!(
        notes.as_ref().and_then(|notes| notes.is_of(&certificate)) != Some(false),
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
        notes.is_some() || !Log::has_commit_mark(&log),
        "the backup has lost its {NOTES_FILE}. The next `forewarn backup` writes it again"
    );
    Ok(source.wrong_block)
}

fn read_notes(from: &Path) -> Result<(Option<Notes>, Option<NodeConfig>)> {
    let Some(notes) = Notes::read(from)? else { return Ok((None, None)) };
    let path = from.join(NOTES_FILE);
    let settings = NodeConfig::parse_later(&notes.settings, false, forewarn_config::is_retired)
        .map_err(|mistake| anyhow!("the settings in {}, {mistake}", path.display()))?;
    forewarn_audit::inherit_retirements(&notes.retirements)
        .with_context(|| format!("the retired programs in {} are damaged", path.display()))?;
    Ok((Some(notes), Some(settings)))
}
