//! What a restored cluster keeps of its ancestor's marks and summaries.

use forewarn_cluster::archives::{
    Ancestor, ArchiveId, Batch, Finding, Gaps, Holding, Inheritance, Job, Keeping, SealId, Shards,
    Summary, Task,
};
use forewarn_cluster::{ClusterState, Command, Nodes, Order, Orderer};
use forewarn_types::tagged::Raw;
use forewarn_types::{Member, Members, Versions};

const ARCHIVE: ArchiveId = Raw([1; 16]);

/// One node, with its own volume.
#[derive(Clone, Default)]
struct Cluster {
    state: ClusterState,
    index: u64,
}

fn seal(period: u64) -> SealId {
    SealId { period, last_block: 10 * (period + 1), digest: [0; 32] }
}

impl Cluster {
    fn order(&mut self, by: Orderer, command: Command) {
        self.index += 1;
        self.state.apply(self.index, &Order { by, at_ms: 0, command }).unwrap();
    }

    fn found(&mut self) {
        self.index += 1;
        let voters = Members(vec![Member::new(0, "h:1".into())]);
        self.state.set_nodes(Nodes { founded_at: self.index, voters });
        self.order(Orderer::Node(0), Command::ReachArchives([(ARCHIVE, Keeping::Own)].into()));
    }

    fn holding(&self) -> &Holding {
        self.state.archives().get(&ARCHIVE).unwrap()
    }

    /// It is done, and then confirmed.
    fn work(&mut self, task: Task, period: u64, finding: Finding) {
        for _ in 0..2 {
            let job = Job { archive: ARCHIVE, task, period, step: self.holding().lane(task).step };
            self.order(Orderer::Node(0), Command::NotePeriod(job, finding));
        }
    }

    /// Stores eight periods, and their summary.
    fn fill(&mut self) {
        (0..8).for_each(|it| self.work(Task::Add, it, Finding::Whole(seal(it))));
        let shards = Shards { summary: Summary { periods: (0, 7), ..Summary::default() }, done: 1 };
        self.work(
            Task::Summarise,
            0,
            Finding::Summarised(Batch { shards, digest: [0; 32] }, false),
        );
        assert_eq!(self.summarised(), 8);
    }

    fn summarised(&self) -> u64 {
        self.holding().summaries.periods()
    }

    fn raise(&mut self) {
        self.order(Orderer::Node(0), Command::Announce(Versions::SUPPORTED));
        self.order(Orderer::Operator, Command::RaiseVersion(Versions::SIXTH));
    }

    fn bequeath(&mut self, gaps: Option<Gaps>, doubts_summaries: bool) {
        let ancestors = vec![Ancestor { cluster: "00000000000000ab".into(), periods: 8 }];
        let tips = [(ARCHIVE, seal(7))].into();
        let all = Inheritance { ancestors, tips, beginning: None, gaps, doubts_summaries };
        self.order(Orderer::Operator, Command::Bequeath(all));
        self.found();
    }
}

/// At version 5, with its first period thin.
fn thinned() -> Cluster {
    let mut cluster = Cluster::default();
    cluster.found();
    cluster.fill();
    cluster.order(Orderer::Operator, Command::DropWriteSets(20));
    cluster.work(Task::Thin, 0, Finding::Whole(seal(0)));
    cluster
}

#[test]
fn a_cluster_that_was_never_restored_keeps_its_marks_and_summaries() {
    let mut cluster = thinned();
    let before = cluster.state.archives().clone();
    cluster.raise();
    assert_eq!(*cluster.state.archives(), before);
}

#[test]
fn an_order_to_thin_that_the_earlier_release_let_a_cluster_inherit_ends_as_it_rises() {
    let mut heir = thinned();
    heir.found();
    heir.fill();
    let mut ordered = heir.clone();
    heir.raise();
    assert!(heir.state.archives().is_whole() && heir.summarised() == 0);

    ordered.order(Orderer::Operator, Command::DropWriteSets(30));
    ordered.work(Task::Thin, 0, Finding::Whole(seal(0)));
    let before = ordered.state.archives().clone();
    ordered.raise();
    assert_eq!(*ordered.state.archives(), before);
}

#[test]
fn summaries_that_may_leave_periods_out_in_silence_are_made_anew() {
    let mut heir = thinned();
    heir.bequeath(None, false);
    assert_eq!(heir.summarised(), 8);
    heir.raise();
    assert_eq!((heir.summarised(), heir.state.archives().thinned()), (0, Some(seal(0))));

    for (doubts, summarised) in [(true, 0), (false, 8)] {
        let mut heir = thinned();
        heir.raise();
        heir.bequeath(Some(Gaps::default()), doubts);
        assert_eq!(heir.summarised(), summarised);
    }
}

#[test]
fn an_inherited_order_also_ends_if_a_forced_start_puts_the_upgrade_back() {
    let mut heir = thinned();
    heir.found();
    heir.fill();
    let mut later = heir.clone();
    later.raise();
    heir.order(
        Orderer::Operator,
        Command::Reinstate(later.state.decrees(Default::default()).into()),
    );
    assert!(heir.state.archives().is_whole() && heir.summarised() == 0);
}
