//! What an archive gives to a node whose log ends before a period whose loss was accepted.

use std::ops::Range;

use bytes::Bytes;
use forewarn_archive::{Bounds, Stored, Visit};
use forewarn_cluster::archives::{Finding, Job, Keeping, Task};
use forewarn_cluster::{Command, Nodes, Order, Orderer};
use forewarn_types::{Key, Member, Value};

use super::*;

const LOST: u64 = 1;

/// A chain with the cluster's state and the log's shape, which a node's checkpoint has too.
struct Maker<'a>(&'a Chain, &'a ClusterState);

impl Source for Maker<'_> {
    fn bounds(&self, period: u64) -> io::Result<Bounds> {
        self.0.bounds(period)
    }

    fn entries(&self, first: u64) -> io::Result<Vec<Entry>> {
        self.0.entries(first)
    }

    fn is_withdrawn(&self, index: u64, number: u64) -> bool {
        self.0.is_withdrawn(index, number)
    }

    fn index(&self, period: u64, range: Range<u64>) -> io::Result<Bytes> {
        self.0.index(period, range)
    }

    fn scan(
        &self,
        take: &mut dyn FnMut(&Key, &Value) -> Result<(), Error>,
    ) -> Result<Stored, Error> {
        Ok(Stored { cluster: self.1.to_bytes(), ..self.0.scan(take)? })
    }

    fn logged(&self, position: Position) -> io::Result<Logged> {
        let mut shape = Vec::new();
        tagged::put(&mut shape, &LogShape::default());
        Ok(Logged { shape: shape.into(), ..self.0.logged(position)? })
    }
}

/// Four periods and a checkpoint at their end. The second is then lost, and the cluster accepts that.
fn donor_with_a_gap(blocks_per_period: u64) -> SavedDonor {
    let (memory, chain) = (Arc::<Memory>::default(), Chain::new(4, blocks_per_period, 10));
    let archive = Archive::reach(memory.clone(), TAG, Default::default()).unwrap();
    let mut state = ClusterState::default();
    let voters = Members((0..3).map(|id| Member::new(id, "h:1".into())).collect());
    state.set_nodes(Nodes { founded_at: 1, voters });
    let apply = |state: &mut ClusterState, by, command| {
        state.apply(2, &Order { by, at_ms: 0, command }).unwrap();
    };
    let job = |state: &ClusterState, task, period| {
        let step = state.archives().get(&archive.id()).unwrap().lane(task).step;
        Job { archive: archive.id(), task, period, step }
    };
    let work = |state: &mut ClusterState, id, task, period| {
        let (job, source) = (job(state, task, period), &Maker(&chain, state));
        let archives = std::slice::from_ref(&archive);
        let visit = Visit { job, state: state.archives(), archives, source, pace: &|_| Ok(()) };
        let (finding, _) = visit.run().unwrap();
        apply(state, Orderer::Node(id), Command::NotePeriod(job, finding));
    };
    let reach = Command::ReachArchives([(archive.id(), Keeping::Durable)].into());
    (0..3).for_each(|id| apply(&mut state, Orderer::Node(id), reach.clone()));
    for period in 0..4 {
        (0..2).for_each(|id| work(&mut state, id, Task::Add, period));
    }
    work(&mut state, 0, Task::Make, 0);
    work(&mut state, 1, Task::Check, 0);

    let (_, lost) = &chain.objects(TAG)[LOST as usize];
    memory.shelf().objects.retain(|it, _| !(lost.contains_key(it) && it.ends_with(".blocks")));
    let damage = Command::NotePeriod(job(&state, Task::Repair, LOST), Finding::Damaged);
    apply(&mut state, Orderer::Node(0), damage);
    apply(&mut state, Orderer::Operator, Command::AcceptLoss(LOST));
    let notes = Notes { decrees: Some(state.decrees(LogId::default())), ..Notes::default() };
    let holding = state.archives().get(&archive.id()).unwrap();
    forewarn_archive::pin(&archive, holding, &chain, notes).unwrap();

    let donor = find(memory).unwrap().into_donor(0).unwrap();
    assert_eq!(donor.saved.checkpoints()[donor.checkpoint].block, 4 * blocks_per_period);
    donor
}

/// Reads the log that such a node begins anew at the donor's base. Without it the checkpoint is of no use.
fn copy_log(mut donor: SavedDonor) -> Result<()> {
    let mut last = block_on(donor.base_before(0))?.after.index;
    while last < donor.saved.end().index {
        last = block_on(donor.entries(last + 1, true))?.last().unwrap().id.index;
    }
    Ok(())
}

#[test]
fn a_checkpoint_600_blocks_after_a_lost_period_leads_to_the_later_blocks() {
    copy_log(donor_with_a_gap(300)).unwrap();
}

#[test]
#[should_panic(expected = "known bug checkpoint-near-gap")]
fn a_checkpoint_400_blocks_after_a_lost_period_leads_to_the_later_blocks() {
    let donor = donor_with_a_gap(200);
    let base = donor.base.after.block;
    if let Err(why) = copy_log(donor) {
        assert!(why.to_string().contains("only --lost-archive ends the wait"), "{why}");
        assert_eq!(base, 200 * LOST, "the log would not begin with the lost period");
        panic!("known bug checkpoint-near-gap: {why}");
    }
}
