//! Takes in blocks, and cuts this node's shares of them into pieces for the workers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use forewarn_block::Block;
use forewarn_check::{Difference, Finding, Groundwork, Lineage, Mark, Task, Verdict, Vote, Window};
use forewarn_ledger::Ledger;
use forewarn_types::{NodeId, planted};
use parking_lot::{Mutex, RwLock};

use super::lane::{Lane, Queue};
use super::pieces::{Work, cut};
use super::stopwatch::{Kind, Lap};
use super::teller::Note;
use super::worker::Outcome;
use crate::live::culprits::Blame;
use crate::live::whole::check_correction;

/// Orders for blocks that have yet to come. Any more, or for a block further off, are declined.
const EARLY_BLOCKS_MAX: u64 = 8;
const EARLY_MAX: usize = 64;
/// Of the blocks that own shares, and those of others, keep in memory while they wait. Beyond it a share
/// is declined, and goes to a stand-in. The ledger holds the newest blocks anyway.
const QUEUED_BYTES_MAX: [usize; 2] = [128 << 20, 64 << 20];

/// How far a block has come.
#[derive(Clone, Copy)]
pub enum Arrival {
    /// With when its decoding began.
    Appended(Instant),
    /// Committed, and yet to pass.
    Held,
    Passed,
}

pub struct Desk {
    pub(super) id: NodeId,
    pub(super) ledger: Ledger,
    intake: Mutex<Intake>,
    pub(super) queues: [Queue<Piece>; Lane::ALL.len()],
    books: Arc<Books>,
    /// On a leader, the followers that keep up with their shares.
    pub fit: RwLock<Vec<NodeId>>,
    /// On a leader, a block that has long waited for its check, or 0.
    pub stalled_at: AtomicU64,
    /// The last block that is known to have passed. The applier may be far behind it.
    passed: AtomicU64,
    /// The first held block that does not decode.
    malformed: Mutex<Option<u64>>,
}

struct Intake {
    window: Window,
    /// The first block of which this node takes its share. `None` until it has caught up.
    first: Option<u64>,
    /// An order to stand in is small, so it often overtakes its block.
    early: BTreeSet<Task>,
}

struct Books {
    notes: Sender<Note>,
    queued_bytes: [AtomicUsize; 2],
    running: Mutex<BTreeSet<Task>>,
    /// For the objector, which takes them many times a second.
    findings: Mutex<Vec<(Mark, Box<Finding>)>>,
}

/// A task that is under way. It ends when its last piece is dropped.
pub(super) struct Job {
    pub task: Task,
    pub lineage: Lineage,
    is_late: bool,
    pieces_left: AtomicUsize,
    begun: Instant,
    ending: Mutex<(Outcome, Lap)>,
    books: Arc<Books>,
}

pub(super) struct Piece {
    pub job: Arc<Job>,
    pub work: Work,
}

impl Books {
    fn finish(&self, task: Task, outcome: Outcome, lap: Lap) {
        self.running.lock().remove(&task);
        let _ = self.notes.send(Note::Voted(Vote { task, verdict: outcome.verdict() }, lap));
        if let Outcome::Differed(finding) = outcome {
            self.findings.lock().push((task.block, finding));
        }
    }
}

impl Outcome {
    pub fn verdict(&self) -> Verdict {
        match self {
            Self::Passed => Verdict::Passed,
            Self::Declined => Verdict::Declined,
            Self::Differed(_) => Verdict::Differed,
        }
    }
}

impl Job {
    /// Tells every node that the transaction at `index` is what is wrong with the block.
    pub fn blame(&self, index: usize, is_fatal: bool) {
        let (block, transaction) =
            (self.task.block.hash, self.lineage.block().transactions[index].hash);
        let _ = self.books.notes.send(Note::Blamed(Blame { block, transaction, is_fatal }));
    }

    /// Votes against the block at once, for a piece that will never end.
    pub fn reject(&self, index: Option<usize>) {
        index.inspect(|index| self.blame(*index, true));
        let _ = self.books.notes.send(Note::Voted(
            Vote { task: self.task, verdict: Verdict::Differed },
            Lap::default(),
        ));
    }

    pub fn end_piece(&self, outcome: Outcome, kind: Kind, taken: Instant) {
        let (whole, lap) = &mut *self.ending.lock();
        whole.join(outcome);
        lap.piece = if self.is_late { Kind::StandIn } else { kind };
        (lap.queued, lap.running) = (taken - self.begun, taken.elapsed());
        self.pieces_left.fetch_sub(1, Relaxed);
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let (outcome, lap) = self.ending.get_mut();
        let mut outcome = std::mem::replace(outcome, Outcome::Declined);
        if *self.pieces_left.get_mut() > 0 {
            outcome.join(Outcome::Declined);
        }
        let bytes = self.lineage.block().memory_bytes();
        self.books.queued_bytes[usize::from(self.is_late)].fetch_sub(bytes, Relaxed);
        self.books.finish(self.task, outcome, *lap);
    }
}

impl Desk {
    pub(in crate::live) fn new(id: NodeId, ledger: Ledger, notes: Sender<Note>) -> Self {
        let intake = Mutex::new(Intake {
            window: Window::new(ledger.head()),
            first: None,
            early: BTreeSet::new(),
        });
        let (queues, fit, stalled_at, passed, malformed, queued_bytes, running, findings) =
            Default::default();
        let books = Arc::new(Books { notes, queued_bytes, running, findings });
        Self { id, ledger, intake, queues, books, fit, stalled_at, passed, malformed }
    }

    /// It takes its share of every block after those that it has had.
    pub fn caught_up(&self) {
        let Intake { window, first, .. } = &mut *self.intake.lock();
        first.get_or_insert(window.last() + 1);
    }

    /// The first and the last of a [`Report`](forewarn_check::Report), once it has caught up.
    pub(super) fn span(&self) -> Option<(u64, u64)> {
        let intake = self.intake.lock();
        Some((intake.first?, intake.window.last()))
    }

    /// See [`Auditor::take`](crate::Auditor::take).
    pub fn take(
        &self,
        block: &Arc<Block>,
        arrival: Arrival,
        groundwork: impl FnOnce(&[usize]) -> Vec<Option<Groundwork>>,
    ) {
        let mut intake = self.intake.lock();
        let Intake { window, first, early } = &mut *intake;
        window.applied(self.ledger.head_number());
        let (is_new, reached) = match arrival {
            Arrival::Appended(reached) => (window.append(block), reached),
            Arrival::Held => (window.hold(block), Instant::now()),
            Arrival::Passed => {
                self.passed.store(block.number(), Relaxed);
                (window.commit(block), Instant::now())
            }
        };
        let ordered = Vec::from_iter(early.extract_if(.., |it| it.block.number <= window.last()));
        let has_share = block.shares.as_ref().is_some_and(|it| {
            it.maker != self.id && (it.roots == self.id || it.checkers.contains(&self.id))
        });
        if is_new
            && first.is_some()
            && let Err(difference) = check_correction(block)
        {
            self.books.findings.lock().push((Mark::of(block), Box::new(difference.into())));
        }
        if is_new && first.is_some() && has_share && !planted("no-checks") {
            let indexes = block.shares.iter().flat_map(|it| it.transactions_of(self.id));
            let task = Task { block: Mark::of(block), share: self.id };
            let lineage = window.lineage(block.number(), block.hash).expect("it was just added");
            // Under the lock, so that the block is not applied before its hints' values are taken.
            let groundwork = groundwork(&Vec::from_iter(indexes));
            drop(intake);
            // Otherwise every worker would wake only to wait for the first.
            lineage.claims().index();
            self.begin(task, lineage, Some(groundwork), reached.elapsed());
        } else {
            drop(intake);
        }
        ordered.into_iter().for_each(|task| self.stand_in(task));
    }

    pub fn note_malformed(&self, number: u64) {
        self.malformed.lock().get_or_insert(number);
        let ordered = std::mem::take(&mut self.intake.lock().early);
        ordered.into_iter().for_each(|task| self.stand_in(task));
    }

    pub fn withdraw(&self) {
        *self.malformed.lock() = None;
        self.intake.lock().window.withdraw();
    }

    /// Begins a task that the leader has ordered, unless it is under way.
    pub(super) fn stand_in(&self, task: Task) {
        if self.books.running.lock().contains(&task) {
            return;
        }
        let Mark { number, hash } = task.block;
        if *self.malformed.lock() == Some(number) {
            let difference = Difference { block: number, what: "it does not decode".into() };
            return self.books.finish(
                task,
                Outcome::Differed(Box::new(difference.into())),
                Lap::default(),
            );
        }
        let recent = {
            let Intake { window, early, .. } = &mut *self.intake.lock();
            let is_near = (1..=EARLY_BLOCKS_MAX).contains(&number.saturating_sub(window.last()));
            if is_near && early.len() < EARLY_MAX {
                early.insert(task);
                return;
            }
            window.lineage(number, hash)
        };
        match recent.filter(|_| number > 0) {
            Some(lineage) => self.begin(task, lineage, None, Duration::ZERO),
            None => self.books.finish(task, Outcome::Declined, Lap::default()),
        }
    }

    /// A stand-in has no `groundwork`.
    fn begin(
        &self,
        task: Task,
        lineage: Lineage,
        groundwork: Option<Vec<Option<Groundwork>>>,
        decoding: Duration,
    ) {
        let (is_late, books) = (groundwork.is_none(), self.books.clone());
        let bytes = lineage.block().memory_bytes();
        let queued = books.queued_bytes[usize::from(is_late)].fetch_add(bytes, Relaxed);
        books.running.lock().insert(task);
        let has_room = queued <= QUEUED_BYTES_MAX[usize::from(is_late)];
        let pieces = has_room.then(|| cut(task.share, &lineage, groundwork)).flatten();
        let outcome = if pieces.is_some() { Outcome::Passed } else { Outcome::Declined };
        let mut pieces = pieces.unwrap_or_default();
        let (pieces_left, begun) = (pieces.len().into(), Instant::now());
        let ending = Mutex::new((outcome, Lap { decoding, ..Lap::default() }));
        let job = Arc::new(Job { task, lineage, is_late, pieces_left, begun, ending, books });
        for lane in Lane::ALL {
            let own = pieces.extract_if(.., |(it, _)| *it == lane);
            self.queues[lane as usize].push(own.map(|(_, work)| Piece { job: job.clone(), work }));
        }
    }

    /// Whether a share's block has passed without it, and the node has better things to do. To go on would
    /// take searches of history, and make it late for the next block too. An idle node does go on with its own
    /// share, which may show that it is damaged.
    pub(super) fn is_moot(&self, job: &Job) -> bool {
        let (head, number) = (self.ledger.head_number(), job.task.block.number);
        if job.is_late { head.max(self.passed.load(Relaxed)) >= number } else { head > number }
    }

    pub fn is_idle(&self) -> bool {
        self.books.running.lock().is_empty()
    }

    pub(super) fn take_findings(&self) -> Vec<(Mark, Box<Finding>)> {
        std::mem::take(&mut *self.books.findings.lock())
    }

    /// Ends the workers.
    pub fn close(&self) {
        self.queues.iter().for_each(Queue::close);
    }
}

#[test]
fn a_share_is_declined_while_those_that_wait_hold_too_much_memory() {
    use forewarn_block::Shares;
    use forewarn_ledger::testing::TestChain;

    let (mut leader, follower) = (TestChain::default(), TestChain::default());
    let (notes, noted) = crossbeam_channel::unbounded();
    let desk = Desk::new(1, follower.ledger.clone(), notes);
    desk.caught_up();
    desk.books.queued_bytes[0].store(QUEUED_BYTES_MAX[0], Relaxed);
    let mut is_declined = || {
        let mut block = Block::clone(&leader.commit([]));
        block.shares = Some(Shares { maker: 0, roots: 1, checkers: Vec::new() });
        noted.try_iter().for_each(drop);
        desk.take(&block.into(), Arrival::Appended(Instant::now()), |_| Vec::new());
        matches!(noted.try_recv(), Ok(Note::Voted(Vote { verdict: Verdict::Declined, .. }, _)))
    };
    assert!(!is_declined() && is_declined());
    drop([Lane::Ordinary, Lane::Roots].map(|lane| desk.queues[lane as usize].pop()));
    assert!(!is_declined());
}

#[test]
fn an_order_that_overtakes_its_block_waits_for_it() {
    use forewarn_block::Shares;
    use forewarn_ledger::testing::TestChain;

    let (follower, (notes, noted)) = (TestChain::default(), crossbeam_channel::unbounded());
    let desk = Desk::new(1, follower.ledger.clone(), notes);
    let mut block = Block::clone(&TestChain::default().commit([]));
    block.shares = Some(Shares { maker: 0, roots: 2, checkers: Vec::new() });
    let task = Task { block: Mark::of(&block), share: 2 };
    let rival = Task { block: Mark { hash: Default::default(), ..task.block }, ..task };
    [task, rival].into_iter().for_each(|task| desk.stand_in(task));
    assert!(noted.is_empty());
    desk.take(&block.into(), Arrival::Held, |_| Vec::new());
    let declined = Vote { task: rival, verdict: Verdict::Declined };
    assert!(matches!(noted.try_recv(), Ok(Note::Voted(vote, _)) if vote == declined));
    assert_eq!(*desk.books.running.lock(), [task].into());
}
