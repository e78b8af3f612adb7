//! `forewarn backup` and `forewarn restore`.
//!
//! ```text
//! BACKUP/data/          as in a node's folder, so `forewarn verify` and `replay` work on it
//! BACKUP/cluster.pem    the certificate of the cluster that it is a backup of; no key
//! BACKUP/notes.json     its last block, its node's settings, the retired programs, and any wrong block
//! ```

mod notes;
mod restore;
mod source;

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use anyhow::{Context, Result, bail};
use forewarn_admin::{BackupNotes, Declined, Report, Request, Role};
use forewarn_config::{ByteSize, FolderLock, Host, Logging, NodeFolder, make_folder, replace_file};
use forewarn_recovery::{Cause, Failure};
use forewarn_types::alarm::Code;
use forewarn_types::{NodeId, Versions};

use self::notes::Notes;
pub use self::restore::{Restoration, RestoreArgs, restore};
pub use self::source::check_if_backup;
use super::{Cluster, ClusterDir, LEADER_PATIENCE, retry};
use crate::check;
use crate::process::{print, say, start_logging};

const CLUSTER_FILE: &str = "cluster.pem";
/// For the best donor to apply what the leader has. After it, any node that has done so will do.
const DONOR_PATIENCE: Duration = Duration::from_secs(2);
const OR_INCOMPLETE: &str = "nothing shows how far the chain reaches. To copy what one node knows \
    to be committed, which may lack receipted blocks, add --incomplete";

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
    /// If no node leads, copy the blocks that one node knows to be committed. Receipted ones may be missing
    #[arg(long)]
    incomplete: bool,
}

pub fn backup(args: &BackupArgs) -> Result<()> {
    let cluster = Cluster::open(&args.cluster)?;
    args.node.map(|id| cluster.host(id)).transpose()?;
    // Every block that has a receipt is this one or an earlier one.
    let head = match args.incomplete && cluster.find_leader().is_err() {
        true => Err(anyhow::anyhow!("no node leads")),
        false => cluster.ask_leader::<(u64, B256)>("asking for the newest block", &Request::Head),
    };
    let head = if args.incomplete { head.ok() } else { Some(head.context(OR_INCOMPLETE)?) };
    let choose = |failed: &[NodeId]| cluster.choose_donor(args.node, head.map(|it| it.0), failed);
    let mut donor = choose(&[])?;
    let _lock = cluster.claim_folder(args)?;
    // The copy reports its progress to the log.
    start_logging(&Logging::default());
    let (mut failed, mut mends) = (Vec::new(), false);
    let end = loop {
        say(format_args!("copying from node {}", donor.id));
        match cluster.update(args, &donor, head, mends) {
            Err(error) if !mends && is_unsound(&error) => {
                say(format_args!(
                    "{error:#}; trying again, with all that the backup holds in doubt"
                ));
                mends = true;
            }
            // With no leader, another node may have less than this one.
            Err(error) if (is_donors(&error) || is_unsound(&error)) && head.is_some() => {
                failed.push(donor.id);
                let Ok(next) = choose(&failed) else { return Err(error) };
                say(format_args!("{error:#}"));
                donor = next;
            }
            end => break end?,
        }
    };
    if head.is_none() {
        say(format_args!(
            "node {} knows of no committed block after {end}, but later ones may have receipts",
            donor.id
        ));
    }
    print(format_args!("{} holds the chain up to block {end}", args.to.display()));
    Ok(())
}

impl Cluster {
    /// A node that has applied block `head`. With none, the one whose log is the newest.
    fn choose_donor(
        &self,
        wanted: Option<NodeId>,
        head: Option<u64>,
        failed: &[NodeId],
    ) -> Result<Host> {
        let started = Instant::now();
        retry("choosing a node to copy from", LEADER_PATIENCE, || {
            let survey = self.survey();
            // A halted node will do: its blocks before the wrong one may be in no backup yet.
            let mut sound: Vec<_> = (survey.reports())
                .filter(|(host, it)| {
                    wanted.is_none_or(|id| id == host.id) && !it.members.0.is_empty()
                })
                .filter(|(host, _)| !failed.contains(&host.id))
                .filter(|(host, it)| it.alarm.is_none() || self.wrong_block(host).is_some())
                .collect();
            let is_current = |it: &Report| it.role != Role::Recovering && !it.leaderless;
            // The later blocks of one that follows no leader may have been given up.
            let has_head = |it: &Report| {
                head.is_none_or(|head| it.head == head || it.head > head && is_current(it))
            };
            if started.elapsed() > DONOR_PATIENCE {
                sound.retain(|(_, report)| wanted.is_some() || has_head(report));
            }
            let best = sound.into_iter().max_by_key(|(_, it)| {
                let last = it.last_entry.filter(|_| head.is_none()).map(|it| (it.term, it.index));
                (last, is_current(it), it.warning.is_none(), it.role == Role::Follower, it.head)
            });
            let why = match best {
                Some((host, report)) if has_head(report) => return Ok(host.clone()),
                Some((Host { id, .. }, Report { head: own, .. })) => Declined::ForNow(format!(
                    "node {id} is at block {own}, and the cluster at {}",
                    head.unwrap_or_default()
                )),
                None => Declined::ForGood(format!(
                    "{} a backup:\n{}",
                    wanted.map_or("no node can give".into(), |id| format!("node {id} cannot give")),
                    survey.problems().join("\n")
                )),
            };
            Err(why.into())
        })
    }

    /// Locks the folder, which must be new or this cluster's backup. Every migration comes after this.
    fn claim_folder(&self, BackupArgs { to, .. }: &BackupArgs) -> Result<FolderLock> {
        let (dir, own) = (to.display(), self.authority.certificate());
        let version = self.survey().reports().map(|(_, it)| it.cluster_version).max();
        let (version, supported) = (version.unwrap_or(Versions::FIRST), Versions::SUPPORTED);
        if version < Versions::FIRST {
            // The backup would be migrated, and the cluster's own program could not restore it.
            bail!("the cluster runs Forewarn 0.4.0 or earlier: back it up with that program");
        } else if version > supported.newest {
            bail!("the cluster is at version {version}, and this program supports {supported}");
        }
        make_folder(to).with_context(|| format!("cannot make {dir}"))?;
        let lock = FolderLock::take(to)?;
        NodeFolder::new(to).clear_scratch();
        // Two clusters may share a genesis, and blocks too. Only their keys tell them apart.
        let is_noted = || Notes::read(to).ok()??.is_of(own.as_bytes());
        match fs::read_to_string(to.join(CLUSTER_FILE)) {
            Ok(found) if found == own && is_noted() != Some(false) => {}
            _ if is_noted() == Some(true) => replace_file(&to.join(CLUSTER_FILE), own)?,
            Ok(_) => bail!("{dir} is a backup of another cluster; choose a new folder"),
            Err(_) if NodeFolder::new(to).data().exists() => {
                bail!("{dir} has a data folder, and is not a backup; choose a new folder")
            }
            Err(_) => replace_file(&to.join(CLUSTER_FILE), own)?,
        }
        NodeFolder::new(to).raise_version(version)?;
        Ok(lock.shut_out_old_releases(to)?)
    }

    /// One attempt to bring the backup up to `head`. Returns its last block.
    fn update(
        &self,
        args: &BackupArgs,
        donor: &Host,
        head: Option<(u64, B256)>,
        mends: bool,
    ) -> Result<u64> {
        let (data, rate) = (NodeFolder::new(&args.to).data(), args.rate.as_u64());
        let old = Notes::read(&args.to).context("choose a new folder")?;
        let (noted, certificate) =
            (old.as_ref().and_then(Notes::tip), self.authority.certificate());
        let call = || {
            let call = self.call::<()>(donor, &Request::Backup);
            Ok(call.context(donor_failed(donor.id))?.1)
        };
        let mut update = forewarn_rejoin::back_up(donor.id, call, &data, noted, head, mends, rate)?;
        let old_halt = Notes::wrong_block(&args.to, old.as_ref())?;
        // Only a leader's word shows that a halt is over.
        let ask_notes = |is_finished: bool| {
            let mut notes = self.ask_notes(donor)?;
            let old = old_halt.filter(|_| !is_finished || head.is_none());
            notes.wrong_block = notes.wrong_block.or(old);
            anyhow::Ok(notes)
        };
        // If this run ends early, the blocks that it adds stay unnoted. A halt may be for an older one.
        let is_old = noted.is_none() && forewarn_ledger::Folders::new(&data).store.exists();
        let held = if is_old { Some(update.tip()?) } else { noted };
        Notes::new(ask_notes(false)?, held, certificate).save(&args.to)?;

        let candidate = update.copy()?;
        // A halted cluster's newest state may not match its root. `restore` checks what it takes.
        let checks = !args.no_verify && ask_notes(true)?.wrong_block.is_none();
        let checked = checks.then(|| check::run(forewarn_audit::verify, &candidate));
        // The audit comes after the commit, so this is asked as late as can be.
        let (notes, tip) = (ask_notes(true)?, update.tip()?);
        match (notes.wrong_block, checked) {
            (Some(wrong), _) => {
                say(format_args!("block {wrong} is wrong, so restore it with --to-block"))
            }
            (None, Some(report)) => say(report?),
            (None, None) => {}
        }
        Notes::new(notes, Some(tip), certificate).save(&args.to)?;
        update.keep()?;
        Ok(tip.0.block)
    }

    /// The donor's notes, with a halt that any node knows of.
    fn ask_notes(&self, donor: &Host) -> Result<BackupNotes> {
        let notes = self.ask::<BackupNotes>(donor, &Request::BackupNotes);
        let mut notes = notes.context(donor_failed(donor.id))?;
        let survey = self.survey();
        // One that is cut off may not know that its halt is over.
        let alarmed = survey
            .reports()
            .filter(|(_, it)| it.alarms.get(Code::Halted).is_some() && !it.leaderless);
        let known = alarmed.filter_map(|(host, _)| self.wrong_block(host));
        notes.wrong_block = known.chain(notes.wrong_block).min();
        Ok(notes)
    }

    fn wrong_block(&self, host: &Host) -> Option<u64> {
        self.ask::<BackupNotes>(host, &Request::BackupNotes).ok()?.wrong_block
    }
}

/// Whether `error` came of reading or checking files, the backup's or the donor's, and not of the call.
fn is_unsound(error: &anyhow::Error) -> bool {
    error.is::<forewarn_audit::Error>()
        || error.is::<forewarn_ledger::Error>()
        || matches!(error.downcast_ref(), Some(forewarn_store::Error::Damaged { .. }))
        || error.downcast_ref().is_some_and(forewarn_log::Error::needs_repair)
        || matches!(
            cause(error),
            Some(
                Cause::LogEntry(_) | Cause::Part(_) | Cause::Disk(forewarn_disk::Fault::Unreadable)
            )
        )
}

fn donor_failed(id: NodeId) -> Failure {
    Failure::new(Cause::Peer(id), format_args!("cannot copy from node {id}"))
}

fn is_donors(error: &anyhow::Error) -> bool {
    matches!(cause(error), Some(Cause::Peer(_) | Cause::PeerGone(_)))
}

fn cause(error: &anyhow::Error) -> Option<&Cause> {
    error.downcast_ref().map(|it: &Failure| &it.cause)
}

fn parse_rate(text: &str) -> Result<ByteSize, String> {
    let rate: ByteSize = text.parse()?;
    if rate < ByteSize::mb(1) { Err("must be at least 1MB".into()) } else { Ok(rate) }
}
