//! `forewarn backup` and `forewarn restore`.
//!
//! ```text
//! BACKUP/data/          as in a node's folder, so `forewarn verify` and `replay` work on it
//! BACKUP/cluster.pem    the certificate of the cluster that it is a backup of; no key
//! ```

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use forewarn_admin::{Request, Role};
use forewarn_config::{ByteSize, FolderLock, Logging, NodeFolder, replace_file};
use forewarn_types::NodeId;

use super::init::NewCluster;
use super::{Cluster, ClusterDir};
use crate::check;
use crate::process::{print, say, start_logging};
use crate::setup::Origin;

const CLUSTER_FILE: &str = "cluster.pem";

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
    /// Accept that the new cluster lacks every payment receipted after the backup's last block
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
    let sound = survey
        .reports()
        .filter(|(_, report)| report.alarm.is_none() && !report.members.0.is_empty());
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
    // A backup keeps no alarm. It would replace one from before the wrong block, and look sound.
    let own = survey.reports().find(|(it, _)| it.id == host.id);
    if let Some(alarm) = own.and_then(|(_, report)| report.alarm.as_ref()) {
        bail!("node {} cannot give a backup: {alarm}", host.id);
    }

    let (dir, data) = (args.to.display(), NodeFolder::new(&args.to).data());
    fs::create_dir_all(&args.to).with_context(|| format!("cannot make {dir}"))?;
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
    let ((), call) = cluster
        .call(host, &Request::Backup)
        .with_context(|| format!("cannot copy from node {}", host.id))?;
    let end = forewarn_rejoin::back_up(host.id, call, &data, args.rate.as_u64())?;
    drop(lock);
    if !args.no_verify {
        say(check::run(forewarn_audit::verify, &args.to)?);
    }
    print(format_args!("{dir} holds the chain up to block {}", end.block));
    Ok(())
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
    ensure!(
        args.lose_later_blocks,
        "the backup ends at block {last}. A cluster restored from it lacks every payment receipted after that, \
         and gives their block numbers to other blocks. If any node of the old cluster has its data, recover from \
         that instead. Otherwise stop the old cluster for good, and run again with --lose-later-blocks"
    );
    if !args.no_verify {
        say(check::run(forewarn_audit::verify, &args.from)?);
    }
    let _lock = FolderLock::take(&args.from)?;
    args.cluster.create(Origin::Backup(&data))?;
    print(format_args!(
        "The new cluster goes on from block {last}. Its keys are new, so no old node can join it."
    ));
    Ok(())
}

fn parse_rate(text: &str) -> Result<ByteSize, String> {
    let rate: ByteSize = text.parse()?;
    if rate < ByteSize::mb(1) { Err("must be at least 1MB".into()) } else { Ok(rate) }
}
