//! What a node does when blocks are withdrawn. Every node raises an alarm. Their maker also examines itself:
//! it checks them as a follower would, on its own state.
//!
//! | It finds | So the fault is in | And it |
//! |---|---|---|
//! | A difference | The way it ran them | Disables the compiled paths that may be to blame |
//! | None, but its cache contradicts its store | Its memory | Restarts |
//! | None, but its log contradicts its store | Its store | Restarts, and copies a peer's |
//! | None at all | All its records | Holds itself damaged |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use forewarn_block::Block;
use forewarn_check::{Lineage, Subject, Window, check_header};
use forewarn_disk::Priority;
use forewarn_evm::{Machine, Mismatch};
use forewarn_ledger::{Ledger, Overlay};
use forewarn_types::alarm::{Alarm, Code};
use forewarn_types::{Entry, NodeId, Payload, alarm};
use metrics::{Counter, counter};
use parking_lot::Mutex;

use super::before::{Before, Noting};
use super::culprits::Culprits;
use super::dispute::Event;
use super::ordered::check_ordered;
use super::recall::Recall;
use super::whole::StateRoots;
use crate::suspects::suspects;
use crate::{Difference, Error, Result};

/// How long the alarms stand. The counter and the node's log keep the record.
const ALARM_PERIOD: Duration = Duration::from_secs(15 * 60);

pub(super) struct Withdrawals {
    id: NodeId,
    ledger: Ledger,
    recall: Arc<Recall>,
    events: Sender<Event>,
    /// The last term in which this process made a block.
    pub made_in: AtomicU64,
    pub culprits: Arc<Mutex<Culprits>>,
    /// When each was raised.
    alarms: Mutex<BTreeMap<Code, (Instant, Alarm)>>,
    count: Counter,
}

impl Withdrawals {
    pub fn new(id: NodeId, ledger: Ledger, recall: Arc<Recall>, events: Sender<Event>) -> Self {
        let ((made_in, culprits, alarms), count) =
            (<_>::default(), counter!("forewarn_withdrawals_total"));
        Self { id, ledger, recall, events, made_in, culprits, alarms, count }
    }

    /// The ledger has just applied the withdrawal of these entries, and applies nothing during the call. One
    /// that a node meets while it catches up may be long past, so it `is_news` only afterwards.
    pub fn take(&self, void: &[Entry], is_news: bool) {
        let decode = |entry: &Entry| match &entry.payload {
            Payload::Block { number, bytes } => Some(self.ledger.decode(*number, bytes).ok()),
            _ => None,
        };
        let blocks = Vec::from_iter(void.iter().filter_map(decode));
        // All are of one term, since a leader makes no block while any other's is held.
        let is_this_runs = void.first().is_some_and(|it| it.id.term == self.made_in.load(Relaxed));
        let named = blocks.first().and_then(|it| Some(it.as_ref()?.shares.as_ref()?.maker));
        let maker = is_this_runs.then_some(self.id).or(named);
        let mut hashes = blocks.iter().flatten().map(|block| block.hash);
        if is_news {
            self.announce(maker);
            for (hash, maker) in hashes.clone().zip(maker.into_iter().cycle()) {
                self.culprits.lock().withdraw(hash, maker, Instant::now());
            }
        }
        if maker != Some(self.id) || hashes.any(|hash| self.culprits.lock().is_fatal(hash)) {
            return;
        }
        let Some(made) = blocks.into_iter().collect::<Option<Vec<_>>>() else {
            tracing::error!("this node sealed a block that does not decode");
            return;
        };
        // Or a check that ends the process would end every later run too.
        let _ = self.ledger.store().flush();
        self.examine(&made, is_this_runs)
    }

    fn announce(&self, maker: Option<NodeId>) {
        let first = self.ledger.head_number() + 1;
        tracing::error!(maker, "the blocks from {first} on are withdrawn, and are made again");
        self.count.increment(1);
        let any = match maker {
            Some(maker) => alarm!(
                BlockWithdrawn,
                "node {} computed a wrong result, so the blocks from {} on were made again. No client saw it",
                maker,
                first
            ),
            None => alarm!(BlockWithdrawn, "block {} cannot be read, and was made again", first),
        };
        let own = alarm!(MadeWrongBlock, "this node's blocks from {} on were withdrawn", first);
        let (now, mut alarms) = (Instant::now(), self.alarms.lock());
        alarms.insert(Code::BlockWithdrawn, (now, any));
        alarms.extend((maker == Some(self.id)).then_some((Code::MadeWrongBlock, (now, own))));
    }

    pub fn alarms(&self) -> Vec<Alarm> {
        let mut alarms = self.alarms.lock();
        alarms.retain(|_, (at, _)| at.elapsed() < ALARM_PERIOD);
        alarms.values().map(|(_, alarm)| alarm.clone()).collect()
    }

    fn examine(&self, made: &[Arc<Block>], is_this_runs: bool) {
        let (ledger, first) = (&self.ledger, &made[0]);
        let alone = Lineage::alone(first.clone());
        let before = || Before::new(ledger, &alone, Priority::Needed);
        let mut state = Noting { before: before(), read: BTreeSet::new() };
        let (mut window, mut overlay) = (Window::new(ledger.head()), Overlay::new(before()));
        let (mut machine, mut roots) = (Machine::new(ledger.spec()), StateRoots::default());
        for block in made {
            window.append(block);
            let Some(lineage) = window.lineage(block.number(), block.hash) else { break };
            let found = check(ledger, &lineage, &mut machine, &mut state)
                .and_then(|()| roots.check(ledger, &lineage));
            match state.before.was_exact().map_err(Error::from).and(found) {
                Ok(()) => overlay.apply(block.writes.to_vec()),
                // The fault may have been in the memory of an earlier run.
                Err(Error::Difference(_)) if !is_this_runs => return,
                Err(Error::Difference(difference)) => {
                    tracing::error!("this node's state is sound, and by it too {difference}");
                    let suspects = suspects(&mut machine, overlay, block).into_iter();
                    let what = difference.to_string();
                    self.recall
                        .update(suspects.map(|program| Mismatch { program, what: what.clone() }));
                    return;
                }
                Err(error) => {
                    tracing::error!("this node cannot examine its withdrawn blocks: {error}");
                    return;
                }
            }
        }
        if !ledger.finds_own_fault(state.read) {
            let what = "it was withdrawn, though it is right by this node's state";
            let _ = self.events.send(Event::Refuted(Difference::of(first, what)));
        }
    }
}

/// All of a block but its state root.
fn check(
    ledger: &Ledger,
    lineage: &Lineage,
    machine: &mut Machine,
    state: &mut Noting,
) -> Result<()> {
    let all = (0..lineage.block().transactions.len()).map(|index| (index, None));
    for subject in Subject::identify(ledger.spec().chain_id, lineage, all)? {
        subject
            .check(lineage, machine, (ledger.head_number(), &mut *state))
            .map_err(|finding| finding.difference)?;
    }
    check_header(lineage.block())?;
    check_ordered(ledger, lineage)
}
