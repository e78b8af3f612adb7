//! What a node does when blocks are withdrawn. Every node raises an alarm. Their maker also examines itself:
//! it checks them as a follower would, on its own state.
//!
//! | It finds | So the fault is in | And it |
//! |---|---|---|
//! | A difference | The way it ran them | Disables the compiled paths that may be to blame |
//! | None, but its cache contradicts its store | Its memory | Ends, to be started again |
//! | None at all | Its store | Holds itself damaged |

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use bytes::Bytes;
use crossbeam_channel::Sender;
use forewarn_block::Block;
use forewarn_check::{Lineage, Subject, Window, check_header};
use forewarn_disk::Priority;
use forewarn_evm::{Machine, Mismatch, StateView, Unavailable};
use forewarn_ledger::{Ledger, Overlay};
use forewarn_types::alarm::Alarm;
use forewarn_types::{Key, Value, alarm};
use metrics::{Counter, counter};
use parking_lot::Mutex;

use super::before::Before;
use super::dispute::Event;
use super::recall::Recall;
use super::whole::StateRoots;
use crate::suspects::suspects;
use crate::{Difference, Error, Result};

/// How long the alarms stand. The counter and the node's log keep the record.
const ALARM_PERIOD: Duration = Duration::from_secs(15 * 60);

pub(super) struct Withdrawals {
    ledger: Ledger,
    recall: Arc<Recall>,
    events: Sender<Event>,
    /// The blocks that this process has proposed, with their terms and hashes, until the ledger has their numbers.
    made: Mutex<VecDeque<(u64, B256, Bytes)>>,
    /// When the last came, and its first block. And the same for the last of this node's own.
    last: Mutex<[Option<(Instant, u64)>; 2]>,
    count: Counter,
}

impl Withdrawals {
    pub fn new(ledger: Ledger, recall: Arc<Recall>, events: Sender<Event>) -> Self {
        let ((made, last), count) = (<_>::default(), counter!("forewarn_withdrawals_total"));
        Self { ledger, recall, events, made, last, count }
    }

    pub fn note_made(&self, term: u64, hash: B256, bytes: Bytes) {
        self.made.lock().push_back((term, hash, bytes));
    }

    /// `block` is about to be applied. If it is a rival's, none of this node's will be.
    pub fn note_applied(&self, block: &Block) {
        let mut made = self.made.lock();
        if made.pop_front().is_some_and(|(_, hash, _)| hash != block.hash) {
            made.clear();
        }
    }

    /// The ledger has just applied a withdrawal, and applies nothing during the call. The blocks were of `term`.
    pub fn take(&self, term: u64) -> Result<()> {
        let (number, made) =
            (self.ledger.head_number() + 1, std::mem::take(&mut *self.made.lock()));
        tracing::error!(
            "the blocks from {number} on are withdrawn, and their transactions run again"
        );
        self.count.increment(1);
        let own = Vec::from_iter(made.into_iter().filter(|it| it.0 == term).map(|it| it.2));
        let is_own = !own.is_empty();
        self.last.lock()[..=usize::from(is_own)].fill(Some((Instant::now(), number)));
        if is_own { self.examine(number, &own) } else { Ok(()) }
    }

    pub fn alarms(&self) -> impl Iterator<Item = Alarm> + use<> {
        let [any, own] =
            self.last.lock().map(|last| last.filter(|(at, _)| at.elapsed() < ALARM_PERIOD));
        let any = any.map(|(_, block)| {
            alarm!(
                BlockWithdrawn,
                "a wrong result was found, and the blocks from {} on were made again. No client saw it",
                block
            )
        });
        let own = own.map(|(_, block)| {
            alarm!(
                MadeWrongBlock,
                "this node made the blocks from {} on that were withdrawn",
                block
            )
        });
        any.into_iter().chain(own)
    }

    fn examine(&self, first: u64, made: &[Bytes]) -> Result<()> {
        let made = (first..).zip(made).map(|(number, bytes)| self.ledger.decode(number, bytes));
        let Ok(made) = &made.collect::<Result<Vec<_>, _>>() else {
            tracing::error!("this node sealed a block that does not decode");
            return Ok(());
        };
        let (ledger, first) = (&self.ledger, &made[0]);
        let alone = Lineage::alone(first.clone());
        let before = || Before::new(ledger, &alone, Priority::Needed);
        let mut state = Noting { before: before(), read: BTreeMap::new() };
        let (mut window, mut overlay) = (Window::new(ledger.head()), Overlay::new(before()));
        let (mut machine, mut roots) = (Machine::new(ledger.spec()), StateRoots::default());
        for block in made {
            window.append(block);
            let Some(lineage) = window.lineage(block.number(), block.hash) else { break };
            let found = check(ledger, &lineage, &mut machine, &mut state)
                .and_then(|()| roots.check(ledger, &lineage));
            match state.before.was_exact().map_err(Error::from).and(found) {
                Ok(()) => overlay.apply(block.writes.to_vec()),
                Err(Error::Difference(difference)) => {
                    tracing::error!("this node's state is sound, and by it too {difference}");
                    let suspects = suspects(&mut machine, overlay, block).into_iter();
                    let what = difference.to_string();
                    self.recall
                        .update(suspects.map(|program| Mismatch { program, what: what.clone() }));
                    return Ok(());
                }
                Err(error) => {
                    tracing::error!("this node cannot examine its withdrawn blocks: {error}");
                    return Ok(());
                }
            }
        }
        let is_stale = |(key, used): &(Key, Value)| {
            ledger.store().get_blocking(key, Priority::Needed).is_ok_and(|stored| stored != *used)
        };
        if let Some((key, _)) = state.read.into_iter().find(is_stale) {
            let what =
                format!("this node's memory contradicts its store at {key:?}: start it again");
            return Err(Difference::of(first, what).into());
        }
        let what =
            "two checkers found it or a later one wrong, and this node's state gives its results";
        let _ = self.events.send(Event::Refuted(Difference::of(first, what)));
        Ok(())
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
    Ok(check_header(lineage.block())?)
}

/// Notes what it gives.
struct Noting<'a> {
    before: Before<'a>,
    read: BTreeMap<Key, Value>,
}

impl StateView for Noting<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.before.get(key).inspect(|value| _ = self.read.insert(*key, value.clone()))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.before.block_hash(number)
    }
}
