//! The state, and what an order does to it.

use std::collections::{BTreeSet, VecDeque};

use forewarn_types::{LogId, Members, NodeId, SystemCall, Version, Versions, tagged_wire};

use crate::archives::Archives;
use crate::replicas::Replicas;
use crate::versions::Versioning;
use crate::{
    Access, Command, Decrees, DisabledPaths, Leaves, Nodes, Order, Orderer, Periods, Rulebook,
    Sites, Trust,
};

/// Every save of the store carries these. The log has them all.
const RECORDS_MAX: usize = 128;

/// An error is the reason for a refusal, in words for whoever gave the order.
pub type Outcome<T = ()> = Result<T, String>;

/// The default is the state before any order, and so that of every cluster up to 0.4.0.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct ClusterState {
    #[cbor(skip)]
    nodes: Nodes,
    #[n(0)]
    records: VecDeque<Record>,
    #[n(1)]
    versioning: Versioning,
    #[cbor(n(2), default)]
    disabled_paths: DisabledPaths,
    #[cbor(n(3), default)]
    periods: Periods,
    #[cbor(n(8), default)]
    archives: Archives,
    #[cbor(n(5), default)]
    access: Access,
    #[cbor(n(12), default)]
    leaves: Leaves,
    #[cbor(n(14), default)]
    replicas: Replicas,
    /// `None` takes no room, so the saved state is the same bytes until a label is set.
    #[cfg(feature = "next-version")]
    #[n(13)]
    labels: Option<std::collections::BTreeMap<NodeId, u32>>,
    #[n(9)]
    backup: Option<LastBackup>,
    #[cbor(n(11), default)]
    trust: Trust,
    #[cbor(n(10), default)]
    rulebook: Rulebook,
    #[cbor(n(15), default)]
    sites: Sites,
    /// From version 6 on: see [`Decrees::removed`]. With the founding of the cluster whose nodes they were.
    #[n(16)]
    removed: Option<(u64, BTreeSet<NodeId>)>,
}

/// The last run of `forewarn backup` that succeeded, wherever it wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct LastBackup {
    #[n(0)]
    pub block: u64,
    /// Unix time, by the leader's clock. The backup has every payment that had a receipt by then.
    #[n(1)]
    pub began_ms: u64,
    #[n(2)]
    index: u64,
}

/// Who ordered something, and when.
#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Stamp {
    /// Of the order's entry.
    #[n(0)]
    pub index: u64,
    #[n(1)]
    pub by: Orderer,
    #[n(2)]
    pub at_ms: u64,
}

/// An order that has committed, and how it ended.
#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Record {
    #[n(0)]
    pub stamp: Stamp,
    /// In words, which an executable that lacks the command can still show.
    #[n(1)]
    pub command: String,
    #[n(2)]
    pub refusal: Option<String>,
}

tagged_wire!(ClusterState);

impl ClusterState {
    /// Nodes send and store nothing that a later version adds.
    pub fn version(&self) -> Version {
        self.versioning.current()
    }

    /// The version when `block` was made. What all nodes must make alike from that block, such as an
    /// archive's objects, has that version's form whenever it is made, and by whichever executable.
    pub fn version_at(&self, block: u64) -> Version {
        self.versioning.at(block)
    }

    /// What a node must order next, whose executable has the versions `own`, and which wants only this `leave`.
    /// It announces them before it ends another, or the version could be raised on its last executable's word.
    pub fn duty_of(&self, node: NodeId, own: Versions, leave: Option<u64>) -> Option<Command> {
        self.nodes.get(node)?;
        let needless = self.leaves.of(node).filter(|it| Some(*it) != leave);
        (self.versions_of(node) != own)
            .then_some(Command::Announce(own))
            .or(needless.map(Command::EndLeave))
    }

    /// The newest version that any node has. `running` gives the versions of each one that the leader has
    /// a link to, since the log has only a node's last word. An error may pass.
    pub fn version_to_raise_to(
        &self,
        running: impl Fn(NodeId) -> Option<Versions>,
    ) -> Outcome<Version> {
        self.nodes.ids().try_fold(self.version(), |to, id| match running(id) {
            Some(_) if self.leaves.of(id).is_some() => Err(format!("node {id} is restarting")),
            Some(it) if it.newest == self.versions_of(id).newest => Ok(to.max(it.newest)),
            Some(_) => Err(format!("node {id} has not caught up")),
            None => Err(format!(
                "node {id} is down or cut off, so nothing shows that it could follow. Start it, or \
                 remove it"
            )),
        })
    }

    /// Whether it is older than any that this executable serves at. It then rises by itself, but not while any
    /// of [`Self::old_members`] could lead.
    pub fn must_rise(&self) -> bool {
        self.version() < Versions::SUPPORTED.oldest
    }

    /// Those that last ran an earlier release, or may be going back to one.
    pub fn old_members(&self) -> Vec<NodeId> {
        let is_old = |id: &NodeId| {
            self.versions_of(*id).oldest < Versions::SUPPORTED.oldest
                || self.leaves.of(*id).is_some()
        };
        self.nodes.ids().filter(is_old).collect()
    }

    /// The order that a leader must give, in the operators' name, before clients come. A forced start that
    /// `is_unended` needs one, and any will do.
    pub fn opening_order(&self, is_unended: bool) -> Option<Command> {
        match self.must_rise() {
            true => (self.old_members().is_empty())
                .then_some(Command::RaiseVersion(Versions::SUPPORTED.oldest)),
            false => is_unended.then_some(Command::EndForcedStart),
        }
    }

    pub fn leaves(&self) -> &Leaves {
        &self.leaves
    }

    #[cfg(feature = "next-version")]
    pub fn label(&self, node: NodeId) -> Option<u32> {
        self.labels.as_ref()?.get(&node).copied()
    }

    /// Those that the node's executable supported when it last said so.
    pub fn versions_of(&self, node: NodeId) -> Versions {
        self.versioning.of(node)
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    /// It may be that of a cluster which this one was restored from.
    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// The last that was ordered. A leader orders no other until this one is applied. One from before a
    /// restore lapses, since going back may have been meant to undo it.
    pub fn system_call(&self) -> Option<&SystemCall> {
        self.rulebook.system_call_after(self.nodes.founded_at)
    }

    pub fn rulebook(&self) -> &Rulebook {
        &self.rulebook
    }

    pub fn nodes(&self) -> &Nodes {
        &self.nodes
    }

    /// By id. None is a member.
    pub fn replicas(&self) -> &Members {
        &self.replicas.list
    }

    /// The nodes whose removal a forced start may have given up.
    pub fn removed(&self) -> impl Iterator<Item = NodeId> {
        self.removed.iter().flat_map(|it| it.1.iter().copied())
    }

    pub fn sites(&self) -> &Sites {
        &self.sites
    }

    pub fn disabled_paths(&self) -> &DisabledPaths {
        &self.disabled_paths
    }

    pub fn periods(&self) -> &Periods {
        &self.periods
    }

    pub fn archives(&self) -> &Archives {
        &self.archives
    }

    /// Of this cluster, and not of one that it was restored from.
    pub fn last_backup(&self) -> Option<LastBackup> {
        self.backup.filter(|it| it.index > self.nodes.founded_at)
    }

    /// After each order: says which block follows it.
    pub fn date(&mut self, next_block: u64) {
        self.periods.date(next_block);
        self.versioning.date(next_block);
    }

    /// Whether the records show it, since the founding.
    fn has_ordered(&self, command: &Command) -> bool {
        let (text, founded_at) = (command.to_string(), self.nodes.founded_at);
        self.records()
            .any(|it| it.stamp.index > founded_at && it.refusal.is_none() && it.command == text)
    }

    /// The newest orders, oldest first.
    pub fn records(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.records.iter()
    }

    /// The index of the last order that an operator gave, or a later one once its record has gone.
    pub fn last_decree(&self) -> u64 {
        let oldest = self.records.front().filter(|_| self.records.len() == RECORDS_MAX);
        let last = self.records().rfind(|it| !matches!(it.stamp.by, Orderer::Node(_)));
        last.or(oldest).map_or(0, |it| it.stamp.index)
    }

    /// No entry after this one has taken a right, but for that of the last system call.
    fn earlier_bars_end(&self) -> u64 {
        let oldest = self.records.front().filter(|_| self.records.len() == RECORDS_MAX);
        let mut earlier = self.records().filter(|it| it.stamp.index < self.rulebook.called_at);
        let last = earlier.rfind(|it| it.command.contains("disallow "));
        last.or(oldest)
            .map_or(0, |it| it.stamp.index.min(self.rulebook.called_at.saturating_sub(1)))
    }

    /// `last` is the entry at [`Self::last_decree`].
    pub fn decrees(&self, last: LogId) -> Decrees {
        // Each field is named, so that a new one is not left out unawares.
        let Self {
            access,
            rulebook,
            trust,
            replicas,
            sites,
            disabled_paths,
            archives,
            removed,
            nodes: _,
            records: _,
            versioning: _,
            periods: _,
            leaves: _,
            backup: _,
            #[cfg(feature = "next-version")]
                labels: _,
        } = self.clone();
        let mut bars = rulebook.known_bars();
        if rulebook.bars().is_none() {
            bars.forgotten_at = self.earlier_bars_end();
        }
        let (bars, given_up) = (Some(bars), Some(archives.given_up()));
        let (revisions, time_ms, head) = (rulebook.revisions, None, None);
        Decrees {
            last,
            access,
            revisions,
            trust,
            replicas,
            sites,
            disabled_paths,
            bars,
            given_up,
            time_ms,
            head,
            removed: removed.unwrap_or_default().1,
            version: Some(self.version()),
            members: None,
            terms: None,
        }
    }

    /// What a new version changes at once.
    fn follow_raise(&mut self, before: &Self) {
        if before.version() < Versions::SIXTH && self.version() >= Versions::SIXTH {
            self.archives.disinherit(|it| before.has_ordered(it));
        }
    }

    fn reinstate(&mut self, later: Decrees, now_ms: u64) {
        let Decrees {
            last: _,
            access,
            revisions,
            trust,
            replicas,
            sites,
            disabled_paths,
            bars,
            given_up,
            time_ms,
            head,
            mut removed,
            version: _,
            members: _,
            terms: _,
        } = later;
        (self.access, self.replicas, self.sites) = (access, replicas, sites);
        self.replicas.follow(&self.nodes);
        match self.version() >= Versions::SIXTH {
            true => self.rulebook.go_on_with(revisions),
            false => self.rulebook.revisions = revisions,
        }
        // Nodes add to these two, and may have since.
        self.disabled_paths.add(&disabled_paths);
        if !trust.cluster.is_empty() {
            let own = std::mem::replace(&mut self.trust, trust);
            self.trust.merge(&own);
        }
        if self.version() >= Versions::SIXTH {
            bars.iter().for_each(|it| self.rulebook.owe(it));
            removed.extend(self.removed());
            removed.retain(|id| self.nodes.get(*id).is_none());
            self.removed = (!removed.is_empty()).then_some((self.nodes.founded_at, removed));
            given_up.into_iter().for_each(|it| self.archives.give_up(it));
            if let Some((then_ms, head)) = time_ms.zip(head) {
                self.rulebook.bring_forward(then_ms, now_ms, head);
            }
        }
    }

    /// For each entry that changes the log's lists, and for a state that has been decoded.
    pub fn set_nodes(&mut self, nodes: Nodes) {
        self.versioning.forget_all_but(&nodes);
        self.leaves.forget_all_but(&nodes);
        self.replicas.follow(&nodes);
        self.disabled_paths.refound(nodes.founded_at);
        self.sites.refound(nodes.founded_at);
        self.archives.forget_all_but(&nodes);
        self.removed.take_if(|it| it.0 != nodes.founded_at);
        self.nodes = nodes;
    }

    /// Applies the order in the committed entry `index`. One that is refused leaves only its record.
    pub fn apply(&mut self, index: u64, order: &Order) -> Outcome {
        let stamp = Stamp::of(order, index);
        let outcome = self.after(&order.command, &stamp).map(|next| *self = next);
        let (command, refusal) = (order.command.to_string(), outcome.clone().err());
        self.records.extend((!order.command.is_routine()).then_some(Record {
            stamp,
            command,
            refusal,
        }));
        self.records.drain(..self.records.len().saturating_sub(RECORDS_MAX));
        outcome
    }

    /// Whether the order would change anything if it came next. A leader proposes no other.
    pub fn would_change(&self, order: &Order) -> Outcome<bool> {
        Ok(self.after(&order.command, &Stamp::of(order, u64::MAX))? != *self)
    }

    /// Works on a copy, so a command may be refused at any point.
    fn after(&self, command: &Command, stamp: &Stamp) -> Outcome<Self> {
        if command.since() > self.version() {
            return Err("the cluster's version is too old: run `forewarn finalize-upgrade`".into());
        } else if matches!(stamp.by, Orderer::Node(_)) && !command.is_for_nodes() {
            return Err("only an operator may order that".into());
        }
        let (mut next, nodes) = (self.clone(), &self.nodes);
        match command {
            Command::Announce(versions) => next.versioning.announce(*versions, stamp, nodes)?,
            Command::RaiseVersion(to) => {
                next.versioning.raise(*to, stamp, nodes, &self.leaves)?;
                next.follow_raise(self);
            }
            Command::DisablePaths(paths) => next.disabled_paths.add(paths),
            Command::NoteSweep(progress) => next.disabled_paths.note_progress(progress),
            Command::AcknowledgePaths(seen) => next.disabled_paths.acknowledge(seen),
            Command::RevivePaths(seen) => next.disabled_paths.revive(seen)?,
            Command::TakeLeave(number, able) => next.leaves.take(*number, able, stamp, nodes)?,
            Command::ChangeTrust(change) => next.trust.apply(change, &stamp.by)?,
            Command::AddReplica(replica) => next.replicas.add(replica, nodes)?,
            Command::RemoveReplica(id) => next.replicas.remove(*id),
            Command::SetSite(ids, site) => next.sites.set(ids, site.as_deref())?,
            Command::PreferSite(site) => next.sites.prefer(site.as_deref(), nodes)?,
            Command::EndLeave(number) => next.leaves.end(*number, stamp),
            #[cfg(feature = "next-version")]
            Command::SetLabel(label) => match stamp.by {
                Orderer::Node(id) => _ = next.labels.get_or_insert_default().insert(id, *label),
                _ => return Err("only a node has a label".into()),
            },
            Command::SetPeriod(bytes) => next.periods.set(*bytes)?,
            Command::ReachArchives(reach) => next.archives.set_reach(reach, stamp, nodes),
            Command::NotePeriod(job, finding) => next.archives.note(job, *finding, stamp),
            Command::DropWriteSets(through) => next.archives.drop_write_sets(*through),
            Command::AcceptLoss(period) => next.archives.accept_loss(*period, nodes)?,
            Command::BeginHistory(beginning) => next.archives.begin_at(*beginning)?,
            Command::BridgeHistory(bridge) => next.archives.build(*bridge)?,
            Command::Bequeath(inheritance) => next.archives.bequeath(inheritance),
            &Command::NoteBackup(block, took_ms) => {
                let began_ms = stamp.at_ms.saturating_sub(took_ms);
                next.backup = Some(LastBackup { block, began_ms, index: stamp.index });
            }
            &Command::ChangeRules(change, at_ms, head) => {
                next.rulebook.change(change, at_ms, head)?
            }
            Command::CancelRules(head) => next.rulebook.cancel_scheduled(*head),
            Command::CallSystem(call, head) => {
                if self.version() >= Versions::SIXTH {
                    next.rulebook.keep_bars();
                }
                next.rulebook.order_call(call, *head, stamp.index)?;
                if self.version() >= Versions::SEVENTH {
                    next.rulebook.date_call(stamp.at_ms);
                }
            }
            Command::AddClient(name, key, terms) => next.access.add(name, *key, terms)?,
            Command::ChangeClient(name, terms) => next.access.set_terms(name, |_| terms.clone())?,
            Command::AmendClient(name, change) => {
                next.access.set_terms(name, |old| change.applied_to(old))?
            }
            Command::RemoveClient(name) => _ = next.access.clients.remove(name),
            Command::Reinstate(later) => {
                later.version.into_iter().for_each(|it| next.versioning.raise_again(it, stamp));
                next.follow_raise(self);
                next.reinstate((**later).clone(), stamp.at_ms)
            }
            Command::EndForcedStart => {}
            Command::SetAccess(change) => next.access.change(change)?,
        }
        if self.version() >= Versions::SIXTH
            && next.archives.thinning_limit() != self.archives.thinning_limit()
        {
            next.archives.overtake_thinning();
        }
        Ok(next)
    }
}

impl Stamp {
    fn of(order: &Order, index: u64) -> Self {
        Self { index, by: order.by.clone(), at_ms: order.at_ms }
    }
}
