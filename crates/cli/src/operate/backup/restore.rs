//! `forewarn restore`. It writes nothing to the backup, whose volume may be full or read-only.

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail, ensure};
use forewarn_block::Genesis;
use forewarn_config::{FolderLock, Logging, NodeConfig, NodeFolder};
use forewarn_disk::Disk;
use forewarn_ledger::Folders;
use forewarn_types::Members;

use super::CLUSTER_FILE;
use super::notes::{NOTES_FILE, Notes};
use crate::check;
use crate::operate::init::NewCluster;
use crate::process::{print, say, start_logging};
use crate::setup::Origin;

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A folder that `forewarn backup` made
    #[arg(long, value_name = "BACKUP_DIR")]
    from: PathBuf,
    /// The new cluster's last block, such as the one before a wrong block [default: the backup's last]
    #[arg(long, value_name = "NUMBER")]
    to_block: Option<u64>,
    /// Accept that the new cluster lacks every payment receipted after its last block
    #[arg(long)]
    lose_later_blocks: bool,
    /// Skip the scan of the restored chain against its state root
    #[arg(long)]
    no_verify: bool,
    #[command(flatten)]
    cluster: NewCluster,
}

pub fn restore(args: &RestoreArgs) -> Result<()> {
    let (dir, data) = (args.from.display(), NodeFolder::new(&args.from).data());
    ensure!(
        args.from.join(CLUSTER_FILE).exists(),
        "{dir} is not a backup: it has no {CLUSTER_FILE}"
    );
    let (_lock, folders) = (FolderLock::take_to_read(&args.from)?, Folders::new(&data));
    ensure!(folders.genesis_record().exists(), "the first backup into {dir} never finished");
    let notes = Notes::read(&args.from).map_err(|error| {
        anyhow!("{error:#}. Without it the chain can be restored, but not its settings or any halt")
    })?;
    if notes.is_none() {
        say(format_args!(
            "{dir} has no {NOTES_FILE}: settings, retired programs and any halt are unknown"
        ));
    }
    let (log, damage) = forewarn_rejoin::read_backup_log(&folders, &Disk::cached()?)?;
    let (sound, noted) = (log.end().block, notes.as_ref().and_then(Notes::tip));
    // A log of an earlier version that is damaged may have reached any block.
    let last = noted.map(|(at, _)| at.block).or(damage.is_none().then_some(sound));
    let head = match (args.to_block.or(last), damage) {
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
        say(format_args!("a run that did not finish added blocks, which --to-block {sound} takes"));
    }
    if let Some(wrong) = notes.as_ref().and_then(|notes| notes.wrong_block) {
        ensure!(
            head < wrong,
            "the audit found block {wrong} wrong, and an earlier one may be. `forewarn replay --dir \
             {dir}` names the first: give --to-block with the one before it"
        );
    }
    ensure!(
        args.lose_later_blocks,
        "the backup ends at block {last}. A cluster restored from it lacks every payment receipted after block \
         {head}, and gives their block numbers to other blocks. If any node of the old cluster has its data, recover \
         from that instead. Otherwise stop the old cluster for good, and run again with --lose-later-blocks"
    );
    let settings = notes.as_ref().map(|notes| NodeConfig::parse(&notes.settings, false));
    let mut settings = settings
        .transpose()
        .map_err(|mistake| anyhow!("the settings in {dir}/{NOTES_FILE}, {mistake}"))?;
    // The old cluster's files there have the names that the new one's would.
    if let Some(archive) = settings.as_mut().and_then(|it| it.upkeep.archive.take()) {
        say(format_args!("upkeep.archive was {}: give the new nodes another", archive.display()));
    }
    args.cluster.create(Origin::Backup(&Restoration {
        data: &data,
        head,
        verifies: !args.no_verify,
        retirements: notes.map(|notes| notes.retirements),
        settings,
    }))?;
    print(format_args!(
        "The new cluster goes on from block {head}. Its keys are new, so no old node can join it."
    ));
    Ok(())
}

/// What a new cluster takes from a backup.
pub struct Restoration<'a> {
    data: &'a Path,
    head: u64,
    verifies: bool,
    retirements: Option<Vec<u8>>,
    pub settings: Option<NodeConfig>,
}

impl Restoration<'_> {
    /// Makes each node's `data/`.
    pub fn fill(&self, nodes: &[NodeFolder], members: &Members) -> Result<Genesis> {
        let data: Vec<_> = nodes.iter().map(NodeFolder::data).collect();
        // The copy reports its progress to the log.
        start_logging(&Logging::default());
        forewarn_rejoin::restore(self.data, self.head, &data, members, || {
            if self.verifies {
                say(check::run(forewarn_audit::verify, nodes[0].dir())?);
            }
            Ok(())
        })?;
        if let Some(retirements) = &self.retirements {
            for data in &data {
                forewarn_audit::inherit_retirements(retirements, data, self.head)?;
            }
        }
        Ok(forewarn_ledger::read_genesis(self.data)?)
    }
}
