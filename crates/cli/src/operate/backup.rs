//! `forewarn backup` and `forewarn restore`.
//!
//! ```text
//! BACKUP/data/          as in a node's folder, so `forewarn verify` and `replay` work on it
//! BACKUP/cluster.pem    the certificate of the cluster that it is a backup of; no key
//! BACKUP/notes.json     its node's settings, the retired programs, and any block known to be wrong
//! ```

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use forewarn_admin::{BackupNotes, Declined, Request, Role};
use forewarn_block::Genesis;
use forewarn_config::{
    ByteSize, FolderLock, Host, Logging, NodeConfig, NodeFolder, make_folder, replace_file,
};
use forewarn_types::{Members, NodeId};

use super::init::NewCluster;
use super::{Cluster, ClusterDir};
use crate::check;
use crate::process::{print, say, start_logging};
use crate::progress::ProgressLine;
use crate::setup::Origin;

const CLUSTER_FILE: &str = "cluster.pem";
const NOTES_FILE: &str = "notes.json";

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// A new folder, or an earlier backup of this cluster to bring up to date
    #[arg(long, value_name = "BACKUP_DIR")]
    to: PathBuf,
    /// The node to copy from [default: the follower that is furthest ahead]
    #[arg(long, value_name = "ID")]
    node: Option<NodeId>,
    /// The most to copy in a second
    #[arg(long, value_name = "SIZE", default_value = "200MB", value_parser = parse_rate)]
    rate: ByteSize,
    /// Trust the checksums, and skip the scan against the state root
    #[arg(long)]
    no_verify: bool,
}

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
    /// Skip the scan of the backup against its state root
    #[arg(long)]
    no_verify: bool,
    #[command(flatten)]
    cluster: NewCluster,
}

pub fn backup(args: &BackupArgs) -> Result<()> {
    let cluster = Cluster::open(&args.cluster)?;
    let survey = cluster.survey();
    // A recovering node will do: what it has applied is committed, and it may be all that is left.
    // So will a halted one, whose blocks before the wrong one may be in no backup yet.
    let sound = survey.reports().filter(|(host, report)| {
        !report.members.0.is_empty() && (report.alarm.is_none() || is_halted(&cluster, host))
    });
    let best = sound.max_by_key(|(_, report)| {
        let is_whole = report.warning.is_none();
        (report.role != Role::Recovering, is_whole, report.role == Role::Follower, report.head)
    });
    let host = match args.node {
        Some(id) => cluster.host(id)?,
        None => {
            best.with_context(|| {
                format!("no node can give a backup:\n{}", survey.problems().join("\n"))
            })?
            .0
        }
    };
    let own = survey.reports().find(|(it, _)| it.id == host.id);
    if let Some(alarm) = own.and_then(|(_, report)| report.alarm.as_ref())
        && !is_halted(&cluster, host)
    {
        bail!("node {} cannot give a backup: {alarm}", host.id);
    }

    let (dir, data) = (args.to.display(), NodeFolder::new(&args.to).data());
    make_folder(&args.to).with_context(|| format!("cannot make {dir}"))?;
    let lock = FolderLock::take(&args.to)?;
    // Two clusters may share a genesis, and terms and indexes too. Only their keys tell them apart.
    match fs::read_to_string(args.to.join(CLUSTER_FILE)) {
        Ok(certificate) => ensure!(
            certificate == cluster.authority.certificate(),
            "{dir} is a backup of another cluster; choose a new folder"
        ),
        Err(_) => {
            ensure!(
                !data.exists(),
                "{dir} has a data folder, and is not a backup; choose a new folder"
            );
            replace_file(&args.to.join(CLUSTER_FILE), cluster.authority.certificate())?;
        }
    }
    // The copy reports its progress to the log.
    start_logging(&Logging::default());
    say(format_args!("copying from node {}", host.id));
    // First, so that an interrupted run cannot leave a wrong block that looks sound.
    let notes = ask_notes(&cluster, host)?;
    if let Some(notes) = &notes {
        replace_file(&args.to.join(NOTES_FILE), &serde_json::to_string(notes)?)?;
    }
    let ((), call) = cluster
        .call(host, &Request::Backup)
        .with_context(|| format!("cannot copy from node {}", host.id))?;
    let end = forewarn_rejoin::back_up(host.id, call, &data, args.rate.as_u64())?;
    drop(lock);
    match notes.and_then(|notes| notes.wrong_block) {
        // Its newest state may not match its root. `restore` checks the part that it takes.
        Some(wrong) => say(format_args!("block {wrong} is wrong, so restore it with --to-block")),
        None if args.no_verify => {}
        None => say(check::run(forewarn_audit::verify, &args.to)?),
    }
    print(format_args!("{dir} holds the chain up to block {}", end.block));
    Ok(())
}

/// `None` from a node that is too old to give any.
fn ask_notes(cluster: &Cluster, host: &Host) -> Result<Option<BackupNotes>> {
    match cluster.ask(host, &Request::BackupNotes) {
        Err(forewarn_admin::Error::Declined(Declined::ForGood(_))) => Ok(None),
        notes => notes.map(Some).with_context(|| format!("cannot copy from node {}", host.id)),
    }
}

fn is_halted(cluster: &Cluster, host: &Host) -> bool {
    matches!(ask_notes(cluster, host), Ok(Some(BackupNotes { wrong_block: Some(_), .. })))
}

/// `None` for a backup that an earlier version made.
fn read_notes(backup: &Path) -> Result<Option<BackupNotes>> {
    let path = backup.join(NOTES_FILE);
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
    path.exists().then(read).transpose().with_context(|| format!("cannot read {}", path.display()))
}

pub fn restore(args: &RestoreArgs) -> Result<()> {
    let (dir, data) = (args.from.display(), NodeFolder::new(&args.from).data());
    ensure!(
        args.from.join(CLUSTER_FILE).exists(),
        "{dir} is not a backup: it has no {CLUSTER_FILE}"
    );
    let folders = forewarn_ledger::Folders::new(&data);
    ensure!(folders.store.exists(), "the first backup into {dir} never finished");
    let last =
        forewarn_log::Log::read_only(&folders.log, forewarn_disk::Disk::cached()?)?.end().block;
    let (notes, head) = (read_notes(&args.from)?, args.to_block.unwrap_or(last));
    ensure!(head <= last, "the backup ends at block {last}, before block {head}");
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
    // What comes after `head` may be wrong, so then it is the restored chain that is checked.
    if !args.no_verify && head == last {
        say(check::run(forewarn_audit::verify, &args.from)?);
    }
    let settings = notes.as_ref().map(|notes| NodeConfig::parse(&notes.settings, false));
    let mut settings = settings
        .transpose()
        .map_err(|mistake| anyhow!("the settings in {dir}/{NOTES_FILE}, {mistake}"))?;
    // The old cluster's files there have the names that the new one's would.
    if let Some(archive) = settings.as_mut().and_then(|it| it.upkeep.archive.take()) {
        say(format_args!("upkeep.archive was {}: give the new nodes another", archive.display()));
    }
    let _lock = FolderLock::take(&args.from)?;
    args.cluster.create(Origin::Backup(&Restoration {
        data: &data,
        head,
        verifies: !args.no_verify && head < last,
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
        ProgressLine::during(
            || "copying the backup".into(),
            || forewarn_rejoin::restore(self.data, self.head, &data, members),
        )?;
        if self.verifies {
            say(check::run(forewarn_audit::verify, nodes[0].dir())?);
        }
        if let Some(retirements) = &self.retirements {
            for data in &data {
                forewarn_audit::inherit_retirements(retirements, data, self.head)?;
            }
        }
        Ok(forewarn_ledger::read_genesis(self.data)?)
    }
}

fn parse_rate(text: &str) -> Result<ByteSize, String> {
    let rate: ByteSize = text.parse()?;
    if rate < ByteSize::mb(1) { Err("must be at least 1MB".into()) } else { Ok(rate) }
}
