//! `forewarn backup`: chooses the nodes to copy from, and tells the cluster of each run that succeeds.

mod attempt;
mod earlier;
mod notes;
mod place;
mod restore;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use alloy_primitives::B256;
use anyhow::{Context, Result, anyhow, bail};
use forewarn_admin::{Declined, Encoded, Report, Request, Role};
use forewarn_archive::backup::Findings;
use forewarn_archive::{Error, Objects, Saved};
use forewarn_cluster::Command;
use forewarn_cluster::archives::ArchiveId;
use forewarn_config::{ByteSize, FolderLock, Host, Location, Logging, NodeFolder, make_folder};
use forewarn_disk::Disk;
use forewarn_rejoin::{Mounts, PathList};
use forewarn_types::alarm::Code;
use forewarn_types::wire::Wire;
use forewarn_types::{Members, NodeId, Version, Versions};
use humantime_serde::re::humantime;

use self::attempt::Kept;
use self::earlier::Outdated;
pub use self::earlier::check_if_backup;
use self::place::KeyFile;
pub use self::place::{Choice, holds_nothing, location};
pub use self::restore::{Restoration, RestoreArgs, restore};
use super::{Cluster, ClusterDir, LEADER_PATIENCE, retry};
use crate::process::{print, say, start_logging};

/// The bytes and the time of a run's [`forewarn_archive::backup::Scrub`].
#[derive(Clone, Copy)]
struct Share(u64, [Duration; 2]);

impl Share {
    const ALL: Self = Self(u64::MAX, [Duration::MAX; 2]);
    /// So a backup of some gigabytes is read whole, and new blocks wait only for minutes to be kept.
    const SINGLE: Self = Self(64 << 20, [Duration::from_secs(10), Duration::from_secs(120)]);
    const FOLLOWING: Self = Self(64 << 20, [Duration::ZERO, Duration::from_secs(2)]);
    const NONE: Self = Self(0, Self::FOLLOWING.1);
}

/// A command that does not follow the chain makes further runs for so long, while the scrub is behind.
const CATCH_UP: Duration = Duration::from_secs(4 * 3600);
/// While it follows the chain, it tells the cluster no more often than this. Nor does it scrub, unless that is behind.
const NOTE_INTERVAL: Duration = Duration::from_secs(15);
/// For the best donor to apply what the leader has. After it, any node that has done so will do.
const DONOR_PATIENCE: Duration = Duration::from_secs(2);
const OR_INCOMPLETE: &str = "nothing shows how far the chain reaches. To copy what one node knows \
    to be committed, which may lack receipted blocks, add --incomplete";

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// A new folder or s3://bucket/prefix, or an earlier backup of this cluster to bring up to date
    #[arg(long, value_name = "DIR|URL", value_parser = location())]
    to: Location,
    /// The node to copy from [default: the follower that is furthest ahead]
    #[arg(long, value_name = "ID")]
    node: Option<NodeId>,
    /// The most to copy in a second
    #[arg(long, value_name = "SIZE", default_value = "200MB", value_parser = parse_rate)]
    rate: ByteSize,
    /// Trust the checksums, and leave the check of what is new to the next run
    #[arg(long)]
    no_verify: bool,
    /// If no node leads, copy the blocks that one node knows to be committed. Receipted ones may be missing
    #[arg(long)]
    incomplete: bool,
    /// Read all that the backup holds, and copy again what is damaged [default: a share in each run]
    #[arg(long)]
    scrub: bool,
    /// Go on until stopped, with this long between runs
    #[arg(long, value_name = "TIME", num_args = 0..=1, default_missing_value = "1s", value_parser = humantime::parse_duration, conflicts_with = "incomplete")]
    follow: Option<Duration>,
    #[command(flatten)]
    key: KeyFile,
}

struct Backup<'a> {
    args: &'a BackupArgs,
    cluster: Cluster,
    objects: Arc<dyn Objects>,
    /// What 0.4.0 or earlier left in the folder.
    earlier: Option<Outdated>,
    /// Once a run has ended. No later one begins a new backup, as it would on a bare mount point.
    id: Option<ArchiveId>,
    share: Share,
    /// Of the runs that follow the chain, only the first says what it does.
    is_first: bool,
}

pub fn backup(args: &BackupArgs) -> Result<()> {
    let (mut cluster, began) = (Cluster::open(&args.cluster)?, Instant::now());
    let members = cluster.learn_of_members(Members::default());
    args.node.map(|id| cluster.host(id)).transpose()?;
    let head = cluster.newest_block(args)?;
    cluster.choose_donor(args.node, head.map(|it| it.0), &[])?;
    let (_lock, earlier) = cluster.claim_folder(&args.to)?.unzip();
    start_logging(&Logging::default());
    let objects = args.key.open(&args.to)?;
    // The key must also be that of any archive there, whose periods a backup shares.
    Saved::find(&objects).with_context(|| args.to.to_string())?;
    let (earlier, share) = (earlier.flatten(), if args.scrub { Share::ALL } else { Share::SINGLE });
    let mut backup = Backup { args, cluster, objects, earlier, id: None, share, is_first: true };
    let mut kept = backup.run(head)?;
    backup.is_first = false;
    let goes_on = |it: &Findings| it.is_behind && it.damage.is_none() && args.follow.is_none();
    while goes_on(&kept.findings) && head.is_some() && began.elapsed() < CATCH_UP {
        kept = backup.run(backup.cluster.newest_block(args)?)?;
    }
    kept.describe();
    let vouched = kept.vouch().map(|()| backup.tell(kept.end, head.map(|_| began)));
    let Some(interval) = args.follow else { return vouched };
    // New blocks need a backup all the same.
    vouched.unwrap_or_else(|error| say(format_args!("{error:#}")));
    backup.follow(interval, members)
}

impl Backup<'_> {
    fn run(&mut self, head: Option<(u64, B256)>) -> Result<Kept> {
        let (wanted, block, mut failed) = (self.args.node, head.map(|it| it.0), Vec::new());
        let (mut donor, mut doubts) = (self.cluster.choose_donor(wanted, block, &failed)?, false);
        let kept = loop {
            if self.is_first {
                say(format_args!("copying from node {}", donor.id));
            }
            match self
                .attempt(&donor, head, doubts)
                .context(format!("cannot copy from node {}", donor.id))
            {
                Err(error) if !doubts && is_unsound(&error) => {
                    say(format_args!(
                        "{error:#}; trying again, with what the backup holds in doubt"
                    ));
                    doubts = true;
                }
                // With no leader, another node may have less than this one.
                Err(error) if (is_donors(&error) || is_unsound(&error)) && head.is_some() => {
                    failed.push(donor.id);
                    let Ok(next) = self.cluster.choose_donor(wanted, block, &failed) else {
                        return Err(self.cluster.explain_lack(error));
                    };
                    say(format_args!("{error:#}"));
                    donor = next;
                }
                kept => break kept?,
            }
        };
        if head.is_none() {
            say(format_args!(
                "node {} knows of no committed block after {}, but later ones may have receipts",
                donor.id, kept.end
            ));
        }
        Ok(kept)
    }

    /// A run that fails is made again. Only one that has scrubbed, and can vouch for the backup, tells the cluster.
    /// So the backup's age shows if none does.
    fn follow(mut self, interval: Duration, mut members: Members) -> ! {
        let (mut judged, mut is_behind, mut last_error) = (Instant::now(), false, None);
        loop {
            thread::sleep(interval);
            let (began, is_due) = (Instant::now(), judged.elapsed() >= NOTE_INTERVAL);
            self.share = if is_due || is_behind { Share::FOLLOWING } else { Share::NONE };
            // Nodes may have been replaced.
            let reopened = Cluster::open(&self.args.cluster).map(|it| self.cluster = it);
            members = self.cluster.learn_of_members(members);
            let kept = reopened.and_then(|()| self.run(self.cluster.newest_block(self.args)?));
            is_behind = kept.as_ref().is_ok_and(|it| it.findings.is_behind);
            let outcome = kept.and_then(|it| match is_due || it.findings.damage.is_some() {
                true => it.vouch().map(|()| self.tell(it.end, Some(began))),
                false => Ok(()),
            });
            let error = outcome.err().map(|it| format!("{it:#}"));
            error.iter().filter(|_| is_due || error != last_error).for_each(say);
            (judged, last_error) = (if is_due { began } else { judged }, error);
        }
    }

    /// With when the run `began`, if it has every block that had a receipt by then.
    fn tell(&self, end: u64, began: Option<Instant>) {
        let note = |began: Instant| {
            let (leader, _) = self.cluster.find_leader()?;
            let command = Command::NoteBackup(end, began.elapsed().as_millis() as u64);
            self.cluster.ask::<bool>(&leader, &Request::Order(Encoded(command.to_bytes().into())))
        };
        if let Some(Err(error)) = began.map(note) {
            say(format_args!("the cluster has not noted this backup's time: {error}"));
        }
        print(format_args!("{} holds the chain up to block {end}", self.args.to));
    }

    /// Keeps out the executables that are too old for the cluster, and returns its version.
    fn raise_version(&self) -> Result<Version> {
        let version = self.cluster.version()?;
        if let Location::Folder(dir) = &self.args.to {
            NodeFolder::new(dir).raise_version(version)?;
        }
        Ok(version)
    }
}

impl Cluster {
    /// Lists the nodes that another copy of `operator/` has added, and returns the members. `known` are those of
    /// the last call, since this copy may be read-only.
    fn learn_of_members(&mut self, known: Members) -> Members {
        self.roster.learn_of(&known);
        let members = self.survey().leader().map_or(known, |(_, it)| it.members.clone());
        if members.ids().any(|id| self.host(id).is_err()) {
            if let Err(error) = self.follow_log(None) {
                say(format_args!("warning: {error:#}"));
            }
            self.roster.learn_of(&members);
        }
        members
    }

    /// Every block that has a receipt is this one or an earlier one.
    fn newest_block(&self, args: &BackupArgs) -> Result<Option<(u64, B256)>> {
        if args.incomplete && self.find_leader().is_err() {
            return Ok(None);
        }
        let head = self.ask_leader("asking for the newest block", &Request::Head);
        match head {
            head if args.incomplete => Ok(head.ok()),
            // That flag needs a node that answers.
            Err(error) if self.survey().reports().next().is_some() => {
                Err(error.context(OR_INCOMPLETE))
            }
            head => head.map(Some),
        }
    }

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
                None => {
                    let who = wanted.map(|id| format!("node {id} cannot give"));
                    let who = who.unwrap_or("no node can give".into());
                    let why = format!("{who} a backup:\n{}", survey.problems().join("\n"));
                    // One that restarts is silent for a moment, and then has no data open.
                    let is_up = |id| {
                        survey.reports().any(|it| it.0.id == id && it.1.role != Role::Recovering)
                    };
                    match wanted.is_some_and(|id| !failed.contains(&id) && !is_up(id)) {
                        true => Declined::ForNow(why),
                        false => Declined::ForGood(why),
                    }
                }
            };
            Err(why.into())
        })
    }

    fn explain_lack(&self, error: anyhow::Error) -> anyhow::Error {
        let survey = self.survey();
        match survey.reports().all(|(_, it)| it.alarms.get(Code::HistoryIncomplete).is_some()) {
            true if survey.leader().is_some() => anyhow!(
                "{error:#}. Every node lacks old blocks. Bring back a node or an archive that has them, or else give \
                 them up with `forewarn accept-loss --through`, and back up to a new folder"
            ),
            _ => error,
        }
    }

    fn version(&self) -> Result<Version> {
        let version = self.survey().reports().map(|(_, it)| it.cluster_version).max();
        let (version, supported) = (version.unwrap_or(Versions::FIRST), Versions::SUPPORTED);
        if version < Versions::FIRST {
            // The backup would be migrated, and the cluster's own executable could not restore it.
            bail!("the cluster runs Forewarn 0.4.0 or earlier: back it up with that executable");
        } else if version > supported.newest {
            bail!("the cluster is at version {version}, and this executable supports {supported}");
        }
        Ok(version)
    }

    /// Notes the volumes on the way to `dir`. Fails if a new backup would begin on the disk beneath one.
    fn check_volume(&self, dir: &Path) -> io::Result<()> {
        let mounts = Mounts(PathList(self.folder.cluster_dir().join("backup-mount")));
        let (dir, disk) = (std::path::absolute(dir)?, Disk::plain());
        let checked = mounts.check_path(&disk, &dir);
        checked.or_else(|why| if dir.join("backup").try_exists()? { Ok(()) } else { Err(why) })
    }

    /// Locks a folder, and finds any earlier release's backup in it. Every migration comes after this.
    fn claim_folder(&self, to: &Location) -> Result<Option<(FolderLock, Option<Outdated>)>> {
        let version = self.version()?;
        let Location::Folder(dir) = to else { return Ok(None) };
        self.check_volume(dir).with_context(|| format!("{to} holds no backup"))?;
        make_folder(dir).with_context(|| format!("cannot make {to}"))?;
        let lock = FolderLock::take(dir)?;
        NodeFolder::new(dir).clear_scratch();
        forewarn_audit::clear_scratch(dir);
        let mut earlier = Outdated::find(dir, self.roots.cluster())?;
        if let Some(it) = earlier.as_mut().filter(|_| version < Versions::SUPPORTED.newest) {
            it.stays = true;
            say(format_args!(
                "{to} keeps an earlier release's backup too, as the way back, until `forewarn finalize-upgrade`"
            ));
            return Ok(Some((lock, earlier)));
        }
        Ok(Some((lock.shut_out_old_releases(dir)?, earlier)))
    }
}

/// Whether `error` came of reading or checking what was copied, and not of the call.
fn is_unsound(error: &anyhow::Error) -> bool {
    error.is::<forewarn_audit::Error>()
        || matches!(
            error.downcast_ref(),
            Some(Error::Damaged(_) | Error::Differs(_) | Error::Format(_))
        )
}

fn is_donors(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Donor(_)))
}

fn parse_rate(text: &str) -> Result<ByteSize, String> {
    let rate = forewarn_config::parse_size(text)?;
    if rate < ByteSize::mb(1) { Err("must be at least 1MB".into()) } else { Ok(rate) }
}
