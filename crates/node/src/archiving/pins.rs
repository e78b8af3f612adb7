//! Keeps an archive's head up with the log, so that the archive can be restored without it. The leader,
//! or a volume's owner, writes it at once. Others look now and then, in case it cannot, or the head is damaged.

use std::time::{Duration, Instant};

use forewarn_admin::ArchivedOrder;
use forewarn_archive::Notes;
use forewarn_cluster::archives::{Archives, CheckpointId, Holding, SealId};
use forewarn_config::{Faults, NodeConfig};
use forewarn_types::{Moment, NodeId};

use super::Archiver;

const INTERVAL: Duration = Duration::from_secs(20);
/// After an order or a new member, whose command waits for the head, each other member looks this long after the one before.
const TURN: Duration = Duration::from_millis(500);
const RETRY: Duration = Duration::from_secs(1);

pub struct Pins {
    id: NodeId,
    settings: String,
    /// What the last try was for, with the halt, the last order and the members.
    tried: (Option<SealId>, Vec<CheckpointId>, Option<u64>, u64, Vec<NodeId>),
    due: Instant,
    /// The last order and the members that it has seen.
    awaited: (u64, Vec<NodeId>),
}

impl Pins {
    pub fn new(config: &NodeConfig) -> Self {
        let settings = NodeConfig { faults: Faults::default(), ..config.clone() }.to_string();
        Self {
            id: config.id,
            settings,
            tried: Default::default(),
            due: Instant::now() + INTERVAL,
            awaited: Default::default(),
        }
    }

    pub fn keep_up(&mut self, archiver: &Archiver, place: usize) {
        let (state, leader) = (archiver.own.ledger.cluster(), *archiver.leader.lock());
        let Some(archive) = archiver.reached.lock()[place].as_ref().map(|it| it.for_jobs.clone())
        else {
            return;
        };
        let holding = state.archives().get(&archive.id());
        // With no leader, this node's state may be old, or of a history that was given up.
        let Some(holding) =
            holding.filter(|_| leader.is_some() && state.nodes().get(self.id).is_some())
        else {
            return;
        };
        let wrong_block = archiver.auditor.wrong_block();
        let ordered = state.records().next_back().map_or(0, |it| it.stamp.index);
        let (kept, members) =
            (holding.checkpoints.kept().collect(), Vec::from_iter(state.nodes().ids()));
        let wanted = (holding.tip, kept, wrong_block, ordered, members.clone());
        let writer = holding.owner().or(leader);
        if std::mem::replace(&mut self.awaited, (state.last_decree(), members.clone()))
            != self.awaited
        {
            let turns = holding.nodes.range(..=self.id).count() as u32;
            self.due = self.due.min(Instant::now() + TURN * turns);
        }
        if Instant::now() < self.due && (writer != Some(self.id) || wanted == self.tried) {
            return;
        }
        let (settings, version) = (self.settings.clone(), state.version());
        let retirements = archiver.auditor.retirements().unwrap_or_default();
        let access = Some((ordered, state.access().clone()));
        let notes = Notes {
            settings,
            retirements,
            wrong_block,
            wrong_entry: wrong_block
                .and_then(|it| crate::archived_halt::entry_of(it, &archiver.own.log)),
            version,
            access,
            decrees: Some(crate::owed::decrees(&state, &archiver.own.ledger, &archiver.own.log)),
            at_ms: Moment::now().wall_ms,
        };
        let pinned = forewarn_archive::pin(&archive, holding, &archiver.own, notes);
        (self.tried, self.due) =
            (wanted, Instant::now() + if pinned.is_ok() { INTERVAL } else { RETRY });
        if pinned.is_ok()
            && is_heeded(state.archives(), self.id, archiver.formers.may_have_other_key())
        {
            archiver.pinned.lock()[place] =
                (ordered, members.into_iter().chain(state.replicas().ids()).collect());
        }
        archiver.machine.lock().pinned(place, pinned);
    }
}

/// Whether a restore could learn of an order from the heads of `node`'s archives, or has nothing to restore. A new
/// archive has no head at first, while the one that it replaces has all history, and is no longer written. A restore
/// has one key, so if that one `may_have_other_key`, the new one must be restorable by itself.
fn is_heeded(all: &Archives, node: NodeId, may_have_other_key: bool) -> bool {
    let thin = all.thinned().map(|it| it.period);
    let has_head = |it: &&Holding| {
        all.can_restore(it) || !may_have_other_key && it.tip.map(|it| it.period) > thin
    };
    // Each other volume needs its owner's word too.
    let speaks_for = |it: &Holding| {
        it.nodes.contains_key(&node) || it.owner().and(all.volume_of(node)).is_some()
    };
    let mut headed = all.iter().map(|it| it.1).filter(has_head).peekable();
    headed.peek().is_none() || headed.any(speaks_for)
}

impl Archiver {
    /// `None` if this node has no archive.
    pub fn archived_order(&self) -> Option<ArchivedOrder> {
        let (indexes, nodes): (Vec<_>, _) = self.pinned.lock().iter().cloned().unzip();
        let index = indexes.into_iter().min()?;
        Some(ArchivedOrder { shared: self.upkeep.shared_archives().len(), index, nodes })
    }
}

#[test]
fn an_archive_that_is_being_filled_speaks_for_no_former_one_with_another_key() {
    use forewarn_cluster::archives::{Finding, Job, Keeping, Task};
    use forewarn_cluster::{ClusterState, Command, Nodes, Order, Orderer};
    use forewarn_types::tagged::Raw;
    use forewarn_types::{Member, Members};

    let mut state = ClusterState::default();
    let voters = Members((0..3).map(|id| Member::new(id, "h:1".into())).collect());
    state.set_nodes(Nodes { founded_at: 1, voters });
    let apply = |state: &mut ClusterState, id, command| {
        state.apply(2, &Order { by: Orderer::Node(id), at_ms: 0, command }).unwrap()
    };
    let report = |state: &mut ClusterState, archive, id, task, finding| {
        let job = Job { archive, task, period: 0, step: id as u64 };
        apply(state, id, Command::NotePeriod(job, finding))
    };
    let seal = SealId { period: 0, last_block: 9, digest: [0; 32] };
    let made = CheckpointId { step: 0, block: 9, bytes: 1, digest: [0; 32], needs_block: 9 };
    for (archive, is_first) in [(Raw([1; 16]), true), (Raw([2; 16]), false)] {
        let reach = Command::ReachArchives([(archive, Keeping::Durable)].into());
        (0..3).for_each(|id| apply(&mut state, id, reach.clone()));
        (0..2).for_each(|id| report(&mut state, archive, id, Task::Add, Finding::Whole(seal)));
        assert_eq!([false, true].map(|it| is_heeded(state.archives(), 0, it)), [true, is_first]);
        report(&mut state, archive, 0, Task::Make, Finding::Made(made));
        report(&mut state, archive, 1, Task::Check, Finding::Sound);
        assert!(is_heeded(state.archives(), 0, true));
    }
}
