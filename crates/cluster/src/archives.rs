//! Which periods of history each archive holds, as nodes have reported it.
//!
//! An archive *holds* a period once one node has stored it, and another has made the same seal from its
//! own log and has read every object back. Seals lead to all earlier ones, so only the newest is kept.
//!
//! A *volume* is an archive that is one node's own. That node does all its work, and is its own second reader,
//! since no other drops anything on its word.
//!
//! An archive has five *lanes* of work: adding periods, looking after them, checkpoints, summaries and thinning.
//! A report names its lane's step, and counts only at that step. So a late or repeated one does nothing.

mod bridge;
mod checkpoints;
mod inheritance;
mod losses;
mod safe;
mod summaries;

use std::collections::BTreeMap;

pub use bridge::Bridge;
pub use checkpoints::{CheckpointId, Checkpoints};
use forewarn_types::NodeId;
use forewarn_types::tagged::{self, Raw};
pub use inheritance::{Ancestor, Gaps, Inheritance};
pub use losses::{Beginning, Limit, Thinning};
pub use safe::Cover;
pub use summaries::{Batch, Shards, Summaries, Summary, Work, binomial_cover};

use crate::{Nodes, Orderer, Stamp};

/// BLAKE3.
pub type Digest = [u8; 32];
/// Random, and kept in the archive itself. So two names for one place are one archive, and a place that
/// was emptied is another.
pub type ArchiveId = Raw<[u8; 16]>;

pub const LANES: usize = 5;
/// Each of 32 voters may have four of its own, as when no shared volume is mounted.
const ARCHIVES_MAX: usize = 160;
/// With this many, the scrub waits for some to be repaired.
const SUSPECTS_MAX: usize = 64;

/// Names a period's seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct SealId {
    /// From 0.
    #[n(0)]
    pub period: u64,
    #[n(1)]
    pub last_block: u64,
    #[cbor(n(2), with = "tagged::bytes")]
    pub digest: Digest,
}

/// What a node's settings say of an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub enum Keeping {
    #[n(0)]
    Shared,
    /// Shared, and as safe as two.
    #[n(1)]
    Durable,
    #[n(2)]
    Own,
}

/// Every archive that a node reaches.
pub type Reach = BTreeMap<ArchiveId, Keeping>;

/// The node that reports a job.
#[derive(Clone, Copy)]
pub struct Reporter {
    id: NodeId,
    is_owner: bool,
}

impl From<NodeId> for Reporter {
    fn from(id: NodeId) -> Self {
        Self { id, is_owner: false }
    }
}

impl Reporter {
    fn may_confirm(self, maker: NodeId) -> bool {
        self.is_owner || self.id != maker
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, minicbor::Encode, minicbor::Decode,
)]
pub enum Task {
    /// The period after the newest.
    #[n(0)]
    Add,
    /// The next in the pass over all of them.
    #[n(1)]
    Scrub,
    /// A suspect, or a period in which a read has met damage.
    #[n(2)]
    Repair,
    /// A checkpoint.
    #[n(3)]
    Make,
    /// The checkpoint that is on offer.
    #[n(4)]
    Check,
    /// The scrub of the checkpoints that count.
    #[n(5)]
    Review,
    /// [`Summaries::next`].
    #[n(6)]
    Summarise,
    /// The period after the thin ones.
    #[n(7)]
    Thin,
}

/// How a job ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub enum Finding {
    /// It read every object, and wrote none.
    #[n(0)]
    Whole(#[n(0)] SealId),
    /// It wrote those that were missing or wrong.
    #[n(1)]
    Written(#[n(0)] SealId),
    /// Something is still missing or wrong. For [`Task::Add`], that is the seal before.
    #[n(2)]
    Damaged,
    #[n(3)]
    Made(#[n(0)] CheckpointId),
    /// The checkpoint on offer is right, or those that were reviewed are whole.
    #[n(4)]
    Sound,
    /// A review found an object of this checkpoint missing or wrong.
    #[n(5)]
    Lost(#[n(0)] CheckpointId),
    /// With whether it wrote any shard.
    #[n(6)]
    Summarised(#[n(0)] Batch, #[n(1)] bool),
    /// It has lost too much to be repaired.
    #[n(7)]
    Unsummarised(#[n(0)] Summary),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Job {
    #[n(0)]
    pub archive: ArchiveId,
    #[n(1)]
    pub task: Task,
    /// For a checkpoint, [`Checkpoints::periods`]. For a summary, [`Summaries::batches`].
    #[n(2)]
    pub period: u64,
    /// Its lane's, when it began.
    #[n(3)]
    pub step: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Lane {
    /// Counts the reports.
    #[n(0)]
    pub step: u64,
    /// The step at which each node last got a job done, unless it has failed since.
    #[n(1)]
    pub done_at: BTreeMap<NodeId, u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Holding {
    /// The nodes that reach the archive.
    #[n(0)]
    pub nodes: BTreeMap<NodeId, Keeping>,
    /// The newest period that it holds. It holds all before that too, from its beginning.
    #[n(1)]
    pub tip: Option<SealId>,
    /// The seal that each node has made for the next period, and has stored or found there.
    #[n(2)]
    pub offers: BTreeMap<NodeId, SealId>,
    /// Periods that may be damaged, each with the node that has repaired it, if one has.
    #[n(3)]
    pub suspects: BTreeMap<u64, Option<NodeId>>,
    /// The next period to scrub. It is 0 between passes.
    #[n(4)]
    pub scrub_next: u64,
    /// When a period was last scrubbed, or the first was added. Unix time, by the leader's clock.
    #[n(5)]
    pub scrubbed_ms: u64,
    #[n(6)]
    pub lanes: [Lane; LANES],
    #[n(7)]
    pub checkpoints: Checkpoints,
    /// All its periods are those of the cluster that this one was restored from.
    #[cbor(n(8), default)]
    pub is_inherited: bool,
    /// The last node to reach it has it for its own.
    #[cbor(n(9), default)]
    pub is_volume: bool,
    #[cbor(n(12), default)]
    pub summaries: Summaries,
    #[cbor(n(13), default)]
    pub thinning: Thinning,
    /// The cluster's.
    #[n(14)]
    pub beginning: Option<Beginning>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Archives {
    #[n(0)]
    holdings: BTreeMap<ArchiveId, Holding>,
    /// See [`Nodes::founded_at`].
    #[n(1)]
    founded_at: u64,
    #[cbor(n(2), default)]
    ancestors: Vec<Ancestor>,
    /// For the next founding.
    #[n(3)]
    bequest: Option<Inheritance>,
    /// The last block whose write set an operator has given up.
    #[cbor(n(12), default)]
    thin_through: u64,
    #[n(13)]
    thinned: Option<SealId>,
    #[cbor(n(14), default)]
    lost: Vec<u64>,
    #[n(15)]
    beginning: Option<Beginning>,
    /// From version 6 on.
    #[n(16)]
    bridge: Option<Bridge>,
}

impl Task {
    pub fn lane(self) -> usize {
        match self {
            Self::Add => 0,
            Self::Scrub | Self::Repair => 1,
            Self::Make | Self::Check | Self::Review => 2,
            Self::Summarise => 3,
            Self::Thin => 4,
        }
    }
}

impl Holding {
    fn new(beginning: Option<Beginning>) -> Self {
        let first = beginning.unwrap_or_default().period;
        let thinning = Thinning { periods: first, ..Thinning::default() };
        Self { beginning, thinning, summaries: Summaries::starting_at(first), ..Self::default() }
    }

    pub fn first_period(&self) -> u64 {
        self.beginning.unwrap_or_default().period
    }

    /// The number of its next.
    pub fn periods(&self) -> u64 {
        self.tip.map_or(self.first_period(), |tip| tip.period + 1)
    }

    pub fn has(&self, period: u64) -> bool {
        (self.first_period()..self.periods()).contains(&period)
    }

    pub fn next_to_scrub(&self) -> u64 {
        self.scrub_next.max(self.first_period())
    }

    /// How many of the first periods it holds beyond doubt.
    pub fn sound_periods(&self) -> u64 {
        self.suspects.keys().next().copied().unwrap_or(self.periods())
    }

    pub fn lane(&self, task: Task) -> &Lane {
        &self.lanes[task.lane()]
    }

    /// The node whose volume it is. A copy has the same id, so it has none while two nodes name it.
    pub fn owner(&self) -> Option<NodeId> {
        let (id, keeping) = self.nodes.first_key_value()?;
        (self.nodes.len() == 1 && *keeping == Keeping::Own).then_some(*id)
    }

    /// A shared archive counts only if most voters reach it. Nodes that are down still name one that has since
    /// been emptied, and its place would otherwise count twice.
    pub fn counts(&self, nodes: &Nodes) -> bool {
        self.owner().is_some()
            || is_majority(nodes, |id| self.nodes.get(id).is_some_and(|it| *it != Keeping::Own))
    }

    pub fn is_durable(&self, nodes: &Nodes) -> bool {
        is_majority(nodes, |id| self.nodes.get(id) == Some(&Keeping::Durable))
    }

    /// One that its periods reach. See [`Archives::can_restore`].
    pub fn has_checkpoint(&self) -> bool {
        self.has_checkpoint_from(0)
    }

    /// The same by one of that block, or a later one.
    pub fn has_checkpoint_from(&self, block: u64) -> bool {
        self.checkpoints.kept().any(|it| it.needs_block <= self.last_block() && it.block >= block)
    }

    pub fn may_scrub(&self) -> bool {
        self.tip.is_some() && self.suspects.len() < SUSPECTS_MAX
    }

    fn expects(&self, job: &Job, finding: Finding) -> bool {
        let is_due = match job.task {
            Task::Add => job.period == self.periods(),
            Task::Scrub => job.period == self.next_to_scrub() && self.may_scrub(),
            Task::Repair => {
                self.suspects.contains_key(&job.period) || self.has(job.period) && self.may_scrub()
            }
            Task::Make | Task::Review => self.checkpoints.offer.is_none(),
            Task::Check => self.checkpoints.offer.is_some(),
            Task::Summarise => job.period == self.summaries.batches,
            Task::Thin => job.period == self.thinning.periods,
        };
        let fits = match (job.task, finding) {
            (
                Task::Add | Task::Scrub | Task::Repair | Task::Thin,
                Finding::Whole(it) | Finding::Written(it),
            ) => it.period == job.period,
            (Task::Make, Finding::Made(it)) => it.step == job.step,
            (Task::Summarise, Finding::Summarised(..)) | (Task::Thin, Finding::Sound) => true,
            (Task::Summarise | Task::Scrub | Task::Repair, Finding::Unsummarised(_)) => true,
            (Task::Review, Finding::Sound | Finding::Lost(_)) => true,
            (Task::Check, Finding::Sound) | (_, Finding::Damaged) => true,
            _ => false,
        };
        is_due && fits && job.step == self.lane(job.task).step
    }

    fn note_next(&mut self, by: Reporter, finding: Finding, at_ms: u64) {
        match finding {
            Finding::Whole(seal)
                if self.offers.iter().any(|it| by.may_confirm(*it.0) && *it.1 == seal) =>
            {
                if self.tip.replace(seal).is_none() {
                    self.scrubbed_ms = at_ms;
                }
                self.offers.clear();
                self.is_inherited = false;
            }
            Finding::Whole(seal) | Finding::Written(seal) => {
                // What others saw is gone, and this node must not be the one to read its own writes back.
                self.offers.retain(|_, offer| *offer != seal);
                self.offers.insert(by.id, seal);
            }
            _ => self.tip.into_iter().for_each(|tip| self.suspect(tip.period)),
        }
    }

    fn note_held(&mut self, by: Reporter, period: u64, finding: Finding) {
        let repairer = self.suspects.get(&period).copied().flatten();
        match finding {
            Finding::Whole(_) if repairer.is_some_and(|it| !by.may_confirm(it)) => {}
            Finding::Whole(_) => _ = self.suspects.remove(&period),
            Finding::Written(_) => {
                self.suspects.insert(period, Some(by.id));
                // Losses come in runs, and the scrub may take months to come by.
                self.suspect(period.saturating_sub(1));
                self.suspect(period + 1);
            }
            _ => _ = self.suspects.insert(period, None),
        }
    }

    fn suspect(&mut self, period: u64) {
        if self.has(period) && self.suspects.len() < SUSPECTS_MAX {
            self.suspects.entry(period).or_default();
        }
    }
}

fn is_majority(nodes: &Nodes, agrees: impl Fn(&NodeId) -> bool) -> bool {
    nodes.voters.ids().filter(agrees).count() >= nodes.voters.majority()
}

impl Archives {
    /// The most that one node may be given.
    pub const PER_NODE_MAX: usize = 4;

    pub fn get(&self, id: &ArchiveId) -> Option<&Holding> {
        self.holdings.get(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ArchiveId, &Holding)> {
        self.holdings.iter()
    }

    pub fn reach_of(&self, node: NodeId) -> Reach {
        self.iter().filter_map(|(id, it)| Some((*id, *it.nodes.get(&node)?))).collect()
    }

    /// How many of the first periods two shared archives hold, or one that is durable. No others may leave a node.
    pub fn safe_periods(&self, nodes: &Nodes) -> u64 {
        self.held_twice(nodes, Holding::sound_periods)
    }

    pub(crate) fn set_reach(&mut self, reach: &Reach, stamp: &Stamp, nodes: &Nodes) {
        let Orderer::Node(by) = stamp.by else { return };
        self.holdings.values_mut().for_each(|it| _ = it.nodes.remove(&by));
        for (id, &keeping) in reach.iter().take(Self::PER_NODE_MAX) {
            let holding = self.holdings.entry(*id).or_insert_with(|| Holding::new(self.beginning));
            holding.nodes.insert(by, keeping);
            holding.is_volume = keeping == Keeping::Own;
        }
        self.forget_all_but(nodes);
    }

    pub(crate) fn note(&mut self, job: &Job, finding: Finding, stamp: &Stamp) {
        let limit = self.thinning_limit();
        let Orderer::Node(by) = stamp.by else { return };
        let Some(holding) = self.holdings.get_mut(&job.archive) else { return };
        if !holding.nodes.contains_key(&by) || !holding.expects(job, finding) {
            return;
        }
        let by = Reporter { id: by, is_owner: holding.owner().is_some() };
        let lane = &mut holding.lanes[job.task.lane()];
        lane.step += 1;
        match finding {
            Finding::Damaged => lane.done_at.remove(&by.id),
            _ => lane.done_at.insert(by.id, lane.step),
        };
        if let Finding::Unsummarised(summary) = finding {
            return holding.summaries.give_up(summary);
        }
        match (job.task, holding.tip) {
            (Task::Thin, _) => {
                let thin = holding.thinning.note(by, finding, limit);
                self.thinned = thin.into_iter().chain(self.thinned).max_by_key(|it| it.period);
            }
            (Task::Scrub | Task::Repair, _) if self.lost.contains(&job.period) => {
                holding.suspects.remove(&job.period);
            }
            (Task::Add, _) => holding.note_next(by, finding, stamp.at_ms),
            (Task::Make | Task::Check | Task::Review, tip) => {
                if let (Finding::Damaged, Some((_, maker))) = (finding, holding.checkpoints.offer) {
                    lane.done_at.remove(&maker);
                }
                holding.checkpoints.note(by, finding, tip, stamp.at_ms);
            }
            (Task::Summarise, _) => {
                if let Finding::Summarised(batch, has_written) = finding {
                    holding.summaries.note(by, batch, has_written, holding.periods());
                }
            }
            _ => holding.note_held(by, job.period, finding),
        }
        if job.task == Task::Scrub {
            holding.scrub_next = (job.period + 1) % holding.periods();
            holding.scrubbed_ms = stamp.at_ms;
        }
    }

    pub(crate) fn forget_all_but(&mut self, nodes: &Nodes) {
        // A restored cluster has objects of its own, and may give old numbers to new blocks.
        if std::mem::replace(&mut self.founded_at, nodes.founded_at) != nodes.founded_at {
            self.refound();
        }
        let stays = |id: &NodeId| nodes.get(*id).is_some();
        for holding in self.holdings.values_mut() {
            holding.nodes.retain(|id, _| stays(id));
            holding.offers.retain(|id, _| stays(id));
            holding.checkpoints.offer.take_if(|(_, maker)| !stays(maker));
            holding.lanes.iter_mut().for_each(|lane| lane.done_at.retain(|id, _| stays(id)));
        }
        // One that nobody reaches may only be away. If it is forgotten, it is read back from its start.
        self.holdings
            .retain(|_, it| !it.nodes.is_empty() || it.lane(Task::Add).step > 0 || it.is_inherited);
        while self.holdings.len() > ARCHIVES_MAX {
            let least = self.iter().min_by_key(|(_, it)| (it.nodes.len(), it.periods()));
            let least = *least.expect("there are too many").0;
            self.holdings.remove(&least);
        }
    }
}
