//! `forewarn resume`: the operator's word, without which a cluster does not start if it has
//! four members, or has lost any.

#[cfg(test)]
mod tests;
mod versions;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind::ConnectionRefused;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use forewarn_admin::holders::{Census, Stake};
use forewarn_admin::{Archived, Declined, Encoded, Error, Report, Request};
use forewarn_cluster::Decrees;
use forewarn_config::{Host, Roster};
use forewarn_peers::is_vacant;
use forewarn_rejoin::{ARCHIVE_IDS, archive_id};
use forewarn_types::alarm::Code;
use forewarn_types::wire::Wire;
use forewarn_types::{LogId, Members, NodeId};

use super::keys::Lifetime;
use super::{Cluster, ClusterDir, LEADER_PATIENCE, Survey, promotion, retry};
use crate::process::{print, say};

const NO_ORDER: &str = "No order was given";
/// A node that has just started reads no archive for 2 s.
const START_PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("force").multiple(true)))]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterDir,
    /// All the cluster's members, such as 0,1,2,3 [default: the nodes in operator/cluster.toml]
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    members: Vec<NodeId>,
    /// Force the start without these nodes, whose machines or disks are lost. Every other member and replica
    /// must be running. Receipted blocks that none of those can read, and none of their archives holds, are lost
    #[arg(long, value_name = "IDS", value_delimiter = ',', group = "force")]
    lost: Vec<NodeId>,
    /// Your word that the lost members are powered off, and not just cut off from here. It is needed
    /// if any of their machines is silent, or they could be part of a majority
    #[arg(long, requires = "lost")]
    lost_are_stopped: bool,
    /// Do without these archives, numbered from 1 as upkeep.archive lists them, from 5 for folders
    /// that it used to name, and 8 for lost members' volumes. Receipted blocks that only they hold are lost
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',', requires = "force")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(ARCHIVE_IDS)))]
    lost_archive: Vec<u8>,
    /// Make these replicas, or new nodes, members in place of the lost ones, which are removed. At least
    /// four members must result
    #[arg(long, value_name = "IDS", value_delimiter = ',', group = "force")]
    promote: Vec<NodeId>,
    /// Accept that accounts get back rights which `disallow` took after the last block that is kept
    #[arg(long, requires = "force")]
    lose_later_orders: bool,
    #[command(flatten)]
    lifetime: Lifetime,
}

/// One run of the command.
struct Resumption<'a> {
    cluster: &'a Cluster,
    args: &'a Args,
    /// The roster, and every node that has been heard of since.
    found: Roster,
    /// By the operator's word, with the promoted and those that the archives name.
    members: Vec<NodeId>,
    promoted: Vec<Host>,
    lost_archives: Vec<NodeId>,
    /// The named members that have been seen to run. They are waited for like any other, even if their peers do
    /// not hear them yet, or the order has them restart.
    kept: BTreeSet<NodeId>,
    /// The term in which each node's log ended when it was first seen.
    terms: BTreeMap<NodeId, u64>,
    /// The furthest that each node has found in its archives.
    ends: BTreeMap<NodeId, Archived>,
    decrees: Option<Decrees>,
    has_forced: bool,
    /// Why named members may be running unseen, if that stopped the latest attempt.
    doubt: Option<String>,
}

impl Args {
    fn forces(&self) -> bool {
        !self.lost.is_empty() || !self.promote.is_empty()
    }
}

impl<'a> Resumption<'a> {
    fn new(cluster: &'a Cluster, args: &'a Args) -> Self {
        let listed = cluster.roster.members().ids().collect();
        let members = if args.members.is_empty() { listed } else { args.members.clone() };
        let members = BTreeSet::from_iter(members.into_iter().chain(args.promote.clone()));
        Self {
            cluster,
            args,
            found: cluster.roster.clone(),
            members: members.into_iter().collect(),
            promoted: Vec::new(),
            lost_archives: args.lost_archive.iter().map(|it| archive_id((*it).into())).collect(),
            kept: BTreeSet::new(),
            terms: BTreeMap::new(),
            ends: BTreeMap::new(),
            decrees: None,
            has_forced: false,
            doubt: None,
        }
    }

    /// A node that starts, restarts or is busy looks silent for a moment. So only a silence that outlasts the
    /// command's patience is a refusal.
    fn persist<T>(&mut self, attempt: impl Fn(&mut Self) -> Result<T, Error>) -> Result<T> {
        let outcome = retry("resuming", LEADER_PATIENCE, || {
            self.doubt = None;
            attempt(self)
        });
        outcome.map_err(|error| self.doubt.take().map_or(error, |it| anyhow!("resuming: {it}")))
    }

    fn look(&mut self) -> (Survey, Census) {
        self.decrees.iter().for_each(|it| self.found.learn_of_replicas(it.replicas()));
        let unlisted = self.unlisted_members();
        self.found.learn_of(&unlisted);
        self.members.extend(unlisted.ids());
        self.members.sort_unstable();
        let survey = self.cluster.survey_all(&mut self.found);
        let mut census = Census { members: self.members.clone(), ..self.cluster.census(&survey) };
        census.replicas.extend(self.archived_replicas());
        (survey, census)
    }

    /// The members that are left may have missed their addition.
    fn archived_replicas(&self) -> Vec<NodeId> {
        self.decrees.iter().flat_map(|it| it.replicas().ids()).collect()
    }

    /// The operator's folder may have missed theirs too.
    fn unlisted_members(&self) -> Members {
        let mut all = self.decrees.as_ref().map(Decrees::staying_members).unwrap_or_default();
        all.0.retain(|it| !self.members.contains(&it.id) && !self.found.retired.contains(&it.id));
        all
    }

    /// Checks the arguments, and restarts the promoted as members. Returns the members that are named as lost.
    fn prepare(&mut self) -> Result<Vec<NodeId>> {
        let ((mut survey, mut census), Args { lost, promote, lifetime, .. }) =
            (self.look(), self.args);
        if lost.iter().chain(promote).any(|id| self.found.ids().all(|it| it != *id)) {
            // An archive may know it. Any failure is met again.
            let _ = retry("resuming", START_PATIENCE, || self.read_archives(&survey, &census));
            (survey, census) = self.look();
        }
        let (members, replicas) = (census.all_members(), census.all_replicas());
        for id in lost {
            let is_known =
                members.contains(id) || replicas.contains(id) || census.removed.contains(id);
            ensure!(
                is_known || self.found.ids().any(|it| it == *id),
                "the cluster has no node {id}"
            );
        }
        self.promoted = promotion::choose(&self.found, promote, lost)?;
        if !self.promoted.is_empty() && survey.leader().is_none() {
            let stays = |id: &&NodeId| !lost.contains(id) || census.voters().contains(id);
            promotion::check_size(members.iter().filter(stays).count())?;
            // What would stop the start anyway must not end the replicas' service first.
            let is_needed = self.persist(|this| match this.look() {
                (survey, _) if survey.leader().is_some() => Ok(false),
                (survey, census) => this.weigh(&survey, &census).map(|()| true),
            });
            if is_needed.map_err(|error| anyhow!("{error:#}. {NO_ORDER}"))? {
                self.cluster.restart_as_newcomers(&self.promoted, lifetime)?;
                // As members, they may have volumes.
                self.ends.retain(|id, _| !promote.contains(id));
            }
        }
        Ok(lost.iter().copied().filter(|id| !replicas.contains(id)).collect())
    }

    /// The named nodes that the start does without.
    fn absent(&mut self, census: &Census) -> Vec<NodeId> {
        let before = self.kept.len();
        self.kept.extend(census.voters().into_iter().filter(|id| self.args.lost.contains(id)));
        if self.kept.len() > before {
            say(format_args!(
                "the nodes {:?} run, so they are waited for, and what they can read is kept; stop any \
                 that must be left out, and run this again",
                Vec::from_iter(&self.kept)
            ));
        }
        self.args.lost.iter().copied().filter(|id| !self.kept.contains(id)).collect()
    }

    /// Passes if a forced start would give up only what the operator has named. It changes nothing on any node.
    fn weigh(&mut self, survey: &Survey, census: &Census) -> Result<(), Error> {
        let absent = self.absent(census);
        if !self.args.lost_are_stopped
            && let Err(doubt) = survey.check_stopped(census, &absent)
        {
            self.doubt = Some(doubt);
            let why = format!("waiting to hear whether any of the nodes {absent:?} runs");
            return Err(Declined::ForNow(why).into());
        }
        if let Some((id, by)) = census.heard_among(&absent) {
            return Err(Declined::ForNow(format!(
                "node {id} is named as lost, but runs, since node {by} hears it. Stop it, or let this \
                 command reach its admin port"
            ))
            .into());
        }
        self.read_archives(survey, census)?;
        if self.archived_replicas().iter().any(|id| !census.replicas.contains(id))
            || !self.unlisted_members().0.is_empty()
        {
            let why = "the archives name more nodes, which are asked";
            return Err(Declined::ForNow(why.into()).into());
        }
        let verdict = census.check(Stake::End(&self.ends), &self.args.lost);
        verdict.map_err(|it| Declined::ForNow(it.to_string()))?;
        Ok(self.check_bars(census)?)
    }

    fn read_archives(&mut self, survey: &Survey, census: &Census) -> Result<(), Error> {
        let (absent, voters) = (self.absent(census), census.voters());
        let request = Request::Archived { lost: self.lost_archives.clone(), absent };
        for (host, _) in survey.reports().filter(|it| voters.contains(&it.0.id)) {
            if let Entry::Vacant(end) = self.ends.entry(host.id) {
                let (furthest, found): (_, Option<Encoded>) = self.cluster.ask(host, &request)?;
                let found = found.map(|it| Decrees::from_bytes(&it.0.into())).transpose();
                let found = found.map_err(|it| Declined::ForGood(it.to_string()))?;
                self.decrees = Decrees::latest(self.decrees.take().into_iter().chain(found));
                end.insert(furthest);
            }
        }
        Ok(())
    }

    fn check_bars(&self, census: &Census) -> Result<(), Declined> {
        let logs = census.voters().into_iter().filter_map(|id| census.reports[&id].last_entry);
        let Archived { term, index, .. } = self.furthest();
        let ends = logs.map(|it| LogId { term: it.term, index: it.index });
        let kept = ends.fold(LogId { term, index }, LogId::max);
        if let Some(decrees) = &self.decrees {
            versions::check(census, decrees, kept)?;
        }
        match self.decrees.as_ref().is_some_and(|it| it.may_lack_bars(kept)) {
            true if !self.args.lose_later_orders => Err(Declined::ForGood(
                "the allowlist was changed after the last block that is left, and `disallow` orders among those \
                 changes may not all be given again. Bring back a member that has them, or else add \
                 --lose-later-orders, and give them again before clients come"
                    .into(),
            )),
            _ => Ok(()),
        }
    }

    /// Returns the leader, or gives the word or the order once more.
    fn attempt(&mut self) -> Result<NodeId, Error> {
        let (survey, census) = self.look();
        let (mut told, mut archived) = (census.voters(), Archived::default());
        if let Some((leader, _)) = survey.leader() {
            // A node with a damaged log may need the order although the rest go on.
            told.retain(|id| self.args.forces() && asks_for_force(&census.reports[id]));
            if told.is_empty() {
                return Ok(leader.id);
            }
        } else if self.args.forces() {
            self.weigh(&survey, &census)?;
            (self.has_forced, archived) = (true, self.furthest());
            for (id, last) in census.running().filter_map(|(id, it)| Some((id, it.last_entry?))) {
                self.terms.entry(id).or_insert(last.term);
            }
        }
        let request = match self.args.forces() {
            false => Request::Resume { members: self.members.clone() },
            true => Request::Force {
                members: self.members.clone(),
                lost: [self.absent(&census), self.lost_archives.clone()].concat(),
                running: self.kept.iter().copied().collect(),
                archived,
                decrees: self.decrees.as_ref().map(|it| Encoded(it.to_bytes().into())),
                promoted: self.promoted.iter().map(Host::keyed_member).collect(),
            },
        };
        let hosts = survey.reports().map(|it| it.0).filter(|it| told.contains(&it.id));
        let why = self.cluster.tell(hosts, &request).into_iter().chain(survey.waits()).next();
        Err(Declined::ForNow(why.unwrap_or_else(|| survey.why_leaderless())).into())
    }

    fn furthest(&self) -> Archived {
        self.ends.values().copied().max().unwrap_or_default()
    }
}

pub fn run(args: &Args) -> Result<()> {
    let mut cluster = Cluster::open(&args.cluster)?;
    let mut resumption = Resumption::new(&cluster, args);
    let lost_members = resumption.prepare()?;
    let leader = resumption.persist(Resumption::attempt);
    let (Archived { term, index, block }, Resumption { has_forced, terms, promoted, .. }) =
        (resumption.furthest(), resumption);
    if index > 0 && leader.is_err() && has_forced {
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
        false if args.forces() => anyhow!("{error:#}. {NO_ORDER}"),
        false => error,
    })?;
    print(format_args!("node {leader} leads"));
    if !args.forces() {
        return Ok(());
    }
    let before = has_forced.then(|| terms.into_values().fold(term, u64::max));
    let kept = retry("asking what is kept", LEADER_PATIENCE, || cluster.ask_kept(before))?;
    match kept {
        Some((term, block)) if before.is_some_and(|it| it < term) => print(format_args!(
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
    let named = kept.map_or(0, |(term, _)| term);
    let earlier = retry("asking what is kept", LEADER_PATIENCE, || cluster.ask_earlier(named))?;
    if !earlier.is_empty() {
        print(format_args!(
            "earlier forced starts went on after the blocks {earlier:?}. Each gave up any later ones that \
             there were then, and new blocks have their numbers"
        ));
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
    cluster.tell(
        cluster.roster.nodes.iter().filter(|it| !it.is_replica),
        &Request::Resume { members },
    );
    Ok(())
}

impl Survey {
    /// A machine that is silent or was not asked may run a node. So may one that refuses the connection, since a
    /// firewall can do that. Those are let pass only if they could find no majority.
    fn check_stopped(&self, census: &Census, lost: &[NodeId]) -> Result<(), String> {
        let (logged, replicas) = (census.logged(), census.all_replicas());
        let is_stopped = |id| {
            self.0.iter().any(|(host, answer)| {
                let Err(Error::Unreachable(error)) = answer else { return false };
                host.id == id
                    && !host.has_rival(&logged)
                    && error.kind() == ConnectionRefused
                    && is_vacant(&host.admin).unwrap_or(!census.may_be_outvoted())
            })
        };
        let may_count = |id: &NodeId| {
            logged.contains(*id) || !census.removed.contains(id) && !replicas.contains(id)
        };
        let answers = |id| self.reports().any(|(host, _)| host.id == id);
        let silent =
            lost.iter().copied().filter(|id| may_count(id) && !is_stopped(*id) && !answers(*id));
        let silent = Vec::from_iter(BTreeSet::from_iter(silent));
        let unheard = Vec::from_iter(logged.ids().filter(|id| lost.contains(id) && !answers(*id)));
        if silent.is_empty() && unheard.len() < logged.majority() {
            return Ok(());
        } else if silent.is_empty() {
            return Err(format!(
                "the nodes {unheard:?} are a majority, and may still give receipts behind a firewall that \
                 rejects connections. A forced start would then fork the chain. Make sure that they \
                 are stopped, and add --lost-are-stopped"
            ));
        }
        Err(format!(
            "the nodes {silent:?} are silent, and may be part of a majority that still gives \
             receipts. A forced start would then fork the chain, and those receipts would be lost. \
             Repair the network, or make sure that they are stopped and add --lost-are-stopped"
        ))
    }
}

impl Cluster {
    /// The term and the last kept block of the first forced start after term `before`, or else of the latest. If
    /// nodes restart, one run may force several. The later ones keep new blocks that have given-up ones' numbers.
    fn ask_kept(&self, before: Option<u64>) -> Result<Option<(u64, u64)>, Error> {
        let (leader, _) = self.find_leader()?;
        match before.map_or(Ok(None), |term| self.ask(&leader, &Request::ForcedAfter(term))) {
            // 0.5.0 does not know that request.
            Ok(None) | Err(Error::Declined(Declined::ForGood(_))) => {
                self.ask(&leader, &Request::LastForced)
            }
            first => first,
        }
    }

    /// The last block that was kept by each forced start in the leader's log before the `named` term. The run that
    /// forced one may have been interrupted before it could say.
    fn ask_earlier(&self, named: u64) -> Result<Vec<u64>, Error> {
        let ((leader, _), mut after, mut blocks) = (self.find_leader()?, 0, Vec::new());
        loop {
            match self.ask::<Option<(u64, u64)>>(&leader, &Request::ForcedAfter(after)) {
                Ok(Some((term, block))) if after < term && term < named => {
                    after = term;
                    blocks.push(block);
                }
                Ok(_) | Err(Error::Declined(Declined::ForGood(_))) => return Ok(blocks),
                Err(error) => return Err(error),
            }
        }
    }

    /// Tells every node, since any may have the best log. Returns the reasons of those that decline.
    fn tell<'a>(&self, hosts: impl Iterator<Item = &'a Host>, request: &Request) -> Vec<String> {
        let tell = |host: &Host| {
            Some(format!("node {}: {}", host.id, self.ask::<()>(host, request).err()?))
        };
        hosts.filter_map(tell).collect()
    }
}
