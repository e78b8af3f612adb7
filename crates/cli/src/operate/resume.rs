//! `forewarn resume`: the operator's word, without which a cluster does not start if it has
//! four members, or has lost any.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind::ConnectionRefused;
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use forewarn_admin::{Archived, Declined, Encoded, Error, Report, Request};
use forewarn_cluster::Decrees;
use forewarn_config::Host;
use forewarn_rejoin::{ARCHIVE_IDS, archive_id};
use forewarn_types::NodeId;
use forewarn_types::alarm::Code;
use forewarn_types::wire::Wire;

use super::keys::Lifetime;
use super::{Cluster, ClusterDir, LEADER_PATIENCE, Survey, retry};
use crate::process::{print, say};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterDir,
    /// All the cluster's members, such as 0,1,2,3 [default: the nodes in operator/cluster.toml]
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    members: Vec<NodeId>,
    /// Force the start without these nodes, whose machines or disks are lost. Every other member and replica
    /// must be running. Receipted blocks that none of those can read, and none of their archives holds, are lost
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    lost: Vec<NodeId>,
    /// Your word that the lost members are powered off, and not just cut off from here. It is needed
    /// if any of their machines is silent
    #[arg(long, requires = "lost")]
    lost_are_stopped: bool,
    /// Do without these archives, numbered from 1 as upkeep.archive lists them, from 5 for folders
    /// that it used to name, and 8 for lost members' volumes. Receipted blocks that only they hold are lost
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',', requires = "lost")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(ARCHIVE_IDS)))]
    lost_archive: Vec<u8>,
    /// Make these replicas, or new nodes, members in place of the lost ones, which are removed. At least
    /// four members must result
    #[arg(long, value_name = "IDS", value_delimiter = ',', requires = "lost")]
    promote: Vec<NodeId>,
    #[command(flatten)]
    lifetime: Lifetime,
}

pub fn run(args: &Args) -> Result<()> {
    let mut cluster = Cluster::open(&args.cluster)?;
    let listed = cluster.roster.members().ids().collect();
    let mut members = if args.members.is_empty() { listed } else { args.members.clone() };
    for id in &args.lost {
        let is_known = members.contains(id) || cluster.roster.retired.contains(id);
        ensure!(is_known || cluster.host(*id).is_ok(), "the cluster has no node {id}");
    }
    let promoted = cluster.choose_promoted(&args.promote, &args.lost, &mut members)?;
    let is_replica = |id: &NodeId| cluster.host(*id).is_ok_and(|it| it.is_replica);
    let lost_members = Vec::from_iter(args.lost.iter().copied().filter(|id| !is_replica(id)));
    if !promoted.is_empty()
        && let survey = cluster.survey()
        && survey.leader().is_none()
    {
        // What would stop the start anyway must not end the replicas' service first.
        if !args.lost_are_stopped {
            survey.check_stopped(&lost_members, &cluster.roster.retired)?;
        }
        cluster.restart_as_newcomers(&promoted, &args.lifetime)?;
    }
    let (mut has_warned, mut has_forced, mut have_run) = (false, false, BTreeSet::<NodeId>::new());
    // The term in which each node's log ended when it was first seen.
    let mut terms = BTreeMap::new();
    let lost_archives = Vec::from_iter(args.lost_archive.iter().map(|it| archive_id((*it).into())));
    // The furthest that each node has found.
    let mut ends = BTreeMap::<NodeId, Archived>::new();
    let mut decrees = None;
    let leader = retry("resuming", LEADER_PATIENCE, || {
        let survey = cluster.survey();
        let running: Vec<_> = survey.reports().map(|(host, _)| host.id).collect();
        let mut told: Vec<_> = members.iter().copied().filter(|id| running.contains(id)).collect();
        if let Some((leader, _)) = survey.leader() {
            // A node with a damaged log may need the order although the rest go on.
            let asks =
                |id: &NodeId| survey.reports().any(|it| it.0.id == *id && asks_for_force(it.1));
            told.retain(|id| !args.lost.is_empty() && asks(id));
            if told.is_empty() {
                return Ok(leader.id);
            }
        }
        // One that runs is waited for like any other, even if its peers do not hear it yet, or the
        // order has it restart.
        have_run.extend(&running);
        let (kept, lost): (Vec<NodeId>, _) =
            lost_members.iter().partition(|id| have_run.contains(*id));
        if !kept.is_empty() && !std::mem::replace(&mut has_warned, true) {
            say(format_args!(
                "the nodes {kept:?} run, so they are waited for, and what they can read is kept; \
                 stop any that must be left out, and run this again"
            ));
        }
        if !args.lost_are_stopped && survey.leader().is_none() {
            survey.check_stopped(&lost, &cluster.roster.retired)?;
        }
        if !args.lost.is_empty() && survey.leader().is_none() {
            let unread = survey.reports().filter(|it| it.1.has_unread).map(|it| it.0.id);
            let unread =
                Vec::from_iter(unread.filter(|id| told.contains(id) && !args.lost.contains(id)));
            if !unread.is_empty() {
                return Err(Declined::ForNow(format!(
                    "the members {unread:?} cannot read sectors of their logs, which may hold \
                     receipted blocks, and keep trying. To go on without those, name them too"
                ))
                .into());
            }
            survey.check_replicas(&members, &args.lost)?;
            let request = Request::Archived { lost: lost_archives.clone(), absent: lost.clone() };
            for (host, _) in survey.reports().filter(|it| told.contains(&it.0.id)) {
                if let Entry::Vacant(end) = ends.entry(host.id) {
                    let (furthest, found): (_, Option<Encoded>) = cluster.ask(host, &request)?;
                    let found = found.map(|it| Decrees::from_bytes(&it.0.into())).transpose();
                    let found = found.map_err(|it| Declined::ForGood(it.to_string()))?;
                    decrees = Decrees::latest(decrees.take().into_iter().chain(found));
                    end.insert(furthest);
                }
            }
            has_forced = true;
            for (id, last) in
                survey.reports().filter_map(|(host, it)| Some((host.id, it.last_entry?)))
            {
                terms.entry(id).or_insert(last.term);
            }
        }
        let archived =
            ends.values().copied().max().filter(|_| survey.leader().is_none()).unwrap_or_default();
        let request = match args.lost.is_empty() {
            true => Request::Resume { members: members.clone() },
            false => Request::Force {
                members: members.clone(),
                lost,
                running: kept,
                archived,
                decrees: decrees.as_ref().map(|it| Encoded(it.to_bytes().into())),
                promoted: promoted.iter().map(Host::keyed_member).collect(),
            },
        };
        let refusals = cluster.tell(&told, &request);
        let why = refusals.into_iter().chain(survey.waits()).next();
        Err(Declined::ForNow(why.unwrap_or_else(|| survey.why_leaderless())).into())
    });
    if let Some(Archived { block, .. }) =
        ends.into_values().max().filter(|it| it.index > 0 && leader.is_err() && has_forced)
    {
        say(format_args!(
            "the archives reach block {block}. A member that lacks those blocks copies them first, and \
             goes on with that if this command ends. Run it again once `forewarn status` shows that all have"
        ));
    }
    let leader = leader.map_err(|error| match has_forced {
        true => anyhow!(
            "{error:#}. The order was given, and may yet take effect. If `forewarn status` then shows \
             a leader, run this again to learn which blocks were kept"
        ),
        false => error,
    })?;
    print(format_args!("node {leader} leads"));
    if args.lost.is_empty() {
        return Ok(());
    }
    let is_new = |term| has_forced && terms.values().all(|seen| *seen < term);
    match cluster.ask_leader::<Option<(u64, u64)>>("asking what is kept", &Request::LastForced)? {
        Some((term, block)) if is_new(term) => print(format_args!(
            "the blocks up to {block} are kept. Any later ones from before this start are given up, \
             with their receipts. So are later orders that no archive knew of: check `forewarn orders`"
        )),
        // An earlier run may have timed out after its order took effect.
        Some((_, block)) => print(format_args!(
            "the latest forced start came before this run. The blocks up to {block} are kept, and \
             any later ones that there were then were given up"
        )),
        None => {}
    }
    cluster.await_promoted(&promoted, &lost_members)
}

fn asks_for_force(report: &Report) -> bool {
    report.members.0.is_empty() && report.alarms.get(Code::NoSoundCopy).is_some()
}

/// Gives the word once, for the nodes that the folder lists now, and does not wait for a leader.
pub fn vouch_for_roster(dir: &Path) -> Result<()> {
    let cluster = Cluster::open(&ClusterDir { dir: dir.into() })?;
    let members: Vec<_> = cluster.roster.members().ids().collect();
    cluster.tell(&members, &Request::Resume { members: members.clone() });
    Ok(())
}

impl Survey {
    /// A machine that refuses the connection runs no node, but one that is silent or was not asked may.
    /// One such is enough: any node that has restarted may be a snapshot, whose original runs beside it.
    fn check_stopped(&self, lost: &[NodeId], retired: &[NodeId]) -> Result<(), Declined> {
        let logs = self.reports().map(|(_, it)| it).filter(|it| !it.members.0.is_empty());
        let newest = logs.max_by_key(|it| it.last_entry.map(|last| (last.term, last.index)));
        let logged = newest.map(|it| it.members.clone()).unwrap_or_default();
        let refuses = |id| {
            self.0.iter().any(|(host, answer)| {
                let Err(Error::Unreachable(error)) = answer else { return false };
                host.id == id && !host.has_rival(&logged) && error.kind() == ConnectionRefused
            })
        };
        let may_count = |id: &NodeId| logged.contains(*id) || !retired.contains(id);
        let answers = |id| self.reports().any(|(host, _)| host.id == id);
        let silent =
            lost.iter().copied().filter(|id| may_count(id) && !refuses(*id) && !answers(*id));
        let silent = Vec::from_iter(BTreeSet::from_iter(silent));
        if silent.is_empty() {
            return Ok(());
        }
        Err(Declined::ForGood(format!(
            "the nodes {silent:?} are silent, and may be part of a majority that still gives \
             receipts. A forced start would then fork the chain, and those receipts would be lost. \
             Repair the network, or make sure that their machines are off and add --lost-are-stopped"
        )))
    }
}

impl Cluster {
    /// Tells every node, since any may have the best log. Returns the reasons of those that decline.
    fn tell(&self, members: &[NodeId], request: &Request) -> Vec<String> {
        let hosts = self.roster.nodes.iter().filter(|host| members.contains(&host.id));
        let tell = |host: &Host| {
            Some(format!("node {}: {}", host.id, self.ask::<()>(host, request).err()?))
        };
        hosts.filter_map(tell).collect()
    }
}
