//! Examines committed blocks against this replica's own state, on a thread of low priority.
//!
//! History is served from write sets, so once a block is applied, a read just before it returns the
//! old values that the block itself claims. A leader that executed on a stale value would agree
//! with itself. So the old values are checked apart: in its own turn a follower reads them before
//! it applies the block, and when asked later, it looks up the write before.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_channel::{Receiver, Sender, bounded, select_biased};
use forewarn_block::Block;
use forewarn_disk::Priority;
use forewarn_evm::differences::{name_key, name_value};
use forewarn_evm::{Machine, Mismatch};
use forewarn_ledger::Ledger;
use forewarn_state::Use;
use forewarn_types::{Niceness, NodeId, Value, Write};
use metrics::counter;

use super::dispute::Event;
use super::message::Question;
use super::recall::Recall;
use super::retirements::Retirements;
use crate::execute::{check_execution, check_header, check_state_root, difference};
use crate::suspects::suspects;
use crate::{Difference, Error, Result};

/// Turns that wait, and the memory of their blocks. The second also bounds their reads in flight.
const TURNS_MAX: usize = 4096;
const TURN_BYTES_MAX: usize = 32 << 20;
const QUESTIONS_MAX: usize = 8;

pub(super) type Questions = Sender<(NodeId, Question)>;

struct Turn {
    block: Arc<Block>,
    /// This replica's values before the block, by index of write, unless found equal at once.
    held: Receiver<(usize, forewarn_store::Result<Value>)>,
}

/// The applier's end of the examiner's queue.
pub(super) struct Turns {
    queue: Sender<Turn>,
    bytes: Arc<AtomicUsize>,
}

impl Turns {
    /// `block` is the next to be applied, and is not applied during the call.
    pub fn take(&self, ledger: &Ledger, block: &Arc<Block>) {
        if self.queue.is_full() || self.bytes.load(Relaxed) > TURN_BYTES_MAX {
            return count("skipped");
        }
        let (answers, held) = bounded(block.writes.len().max(1));
        for (index, Write { key, old, .. }) in block.writes.iter().enumerate() {
            let value = ledger.state().resident(key, Use::Speculative).or_else(|| {
                let answers = answers.clone();
                // The store answers as of this call, however long the read takes.
                let done = move |value| drop(answers.try_send((index, value)));
                ledger.store().get(key, Priority::Background, done)
            });
            if let Some(value) = value.filter(|value| value != old) {
                let _ = answers.try_send((index, Ok(value)));
            }
        }
        self.bytes.fetch_add(block.memory_bytes(), Relaxed);
        let _ = self.queue.try_send(Turn { block: block.clone(), held });
    }
}

pub(super) struct Examiner {
    ledger: Ledger,
    recall: Arc<Recall>,
    turns: Receiver<Turn>,
    turn_bytes: Arc<AtomicUsize>,
    questions: Receiver<(NodeId, Question)>,
    events: Sender<Event>,
}

impl Examiner {
    pub fn new(
        ledger: Ledger,
        recall: Arc<Recall>,
        events: Sender<Event>,
    ) -> (Self, Turns, Questions) {
        let ((queue, turns), (ask, questions)) = (bounded(TURNS_MAX), bounded(QUESTIONS_MAX));
        let bytes = Arc::<AtomicUsize>::default();
        let turn_bytes = bytes.clone();
        let examiner = Self { ledger, recall, turns, turn_bytes, questions, events };
        (examiner, Turns { queue, bytes }, ask)
    }

    pub fn run(self, stopped: &Receiver<()>) {
        Niceness::Upkeep.set();
        let mut machine = Machine::new(self.ledger.spec());
        loop {
            let event = select_biased! {
                recv(stopped) -> _ => return,
                recv(self.questions) -> asked => match asked {
                    Ok((asker, question)) => self.answer(&mut machine, asker, question),
                    Err(_) => return,
                },
                recv(self.turns) -> turn => match turn {
                    Ok(turn) => self.take_turn(&mut machine, turn),
                    Err(_) => return,
                },
            };
            if let Some(event) = event {
                let _ = self.events.send(event);
            }
        }
    }

    fn take_turn(&self, machine: &mut Machine, Turn { block, held }: Turn) -> Option<Event> {
        let mut doubted = None;
        let old_values = held.iter().try_for_each(|(index, value)| {
            let write = &block.writes[index];
            Ok(check_old(&block, write, &value?).inspect_err(|_| doubted = Some(write.key))?)
        });
        let verdict = conclude(&block, old_values.and_then(|()| self.examine(machine, &block)));
        self.turn_bytes.fetch_sub(block.memory_bytes(), Relaxed);
        let head = self.ledger.head_number();
        let question = Question { block: block.number(), hash: block.hash, head, doubted };
        Some(Event::Found { question, difference: verdict?.err()? })
    }

    fn answer(&self, machine: &mut Machine, asker: NodeId, question: Question) -> Option<Event> {
        let block = self.ledger.block(question.block).ok()??;
        if block.hash != question.hash
            || block.number() == 0
            || self.ledger.head_number() < question.head
        {
            return None;
        }
        let old_value = match question.doubted.and_then(|key| block.write(&key)) {
            Some(write) => {
                match self.ledger.written_before(&write.key, block.number(), Priority::Background) {
                    Err(forewarn_ledger::Error::Doubted { .. }) => return None,
                    held => held
                        .map_err(Error::from)
                        .and_then(|held| Ok(check_old(&block, write, &held)?)),
                }
            }
            None => Ok(()),
        };
        // A wrong old value is the fault of the leader's store or memory, and not of a program.
        let had_true_values = old_value.is_ok();
        let verdict = conclude(&block, old_value.and_then(|()| self.examine(machine, &block)))?;
        if let (Err(difference), true) = (&verdict, had_true_values) {
            self.retire_suspects(machine, &block, difference);
        }
        Some(Event::Examined { asker, block: block.number(), difference: verdict.err() })
    }

    /// Two followers have now found `difference`. This comes before the halt, which may be cleared.
    fn retire_suspects(&self, machine: &mut Machine, block: &Block, difference: &Difference) {
        let Ok(before) = self.ledger.at(block.number() - 1) else { return };
        let mut before = before.with_priority(Priority::Background);
        let suspects = suspects(machine, &mut before, block).into_iter();
        let mismatches = suspects.map(|program| Mismatch { program, what: difference.to_string() });
        if self.recall.merge(&Retirements::of(mismatches)) {
            let _ = self.events.send(Event::Retired);
        }
    }

    fn examine(&self, machine: &mut Machine, block: &Block) -> Result<()> {
        check_header(block)?;
        if block.correction().is_some() {
            // One that an operator asked for lies within what `clear-halt` accepts.
            return Err(difference(block, "it replaces the state root").into());
        }
        let parent = block.number() - 1;
        execute_again(&self.ledger, machine, block)?;
        let mut lattice = match self.ledger.lattice_at(parent) {
            Err(error @ forewarn_ledger::Error::StateRoot(_)) => {
                return Err(difference(block, error.to_string()).into());
            }
            lattice => lattice?,
        };
        lattice.apply(&block.writes);
        Ok(check_state_root(block, &lattice)?)
    }
}

/// On this replica's history.
pub(super) fn execute_again(ledger: &Ledger, machine: &mut Machine, block: &Block) -> Result<()> {
    let mut before = ledger.at(block.number() - 1)?.with_priority(Priority::Background);
    let verdict = check_execution(ledger.spec(), machine, &mut before, block);
    before.take_error().map_or(Ok(()), Err)?;
    Ok(verdict?)
}

pub(super) fn check_old(block: &Block, write: &Write, held: &Value) -> Result<(), Difference> {
    if write.old == *held {
        return Ok(());
    }
    let (key, claimed, held) = (name_key(&write.key), name_value(&write.old), name_value(held));
    Err(difference(
        block,
        format!("{key}: the block takes it to hold {claimed}, but it held {held}"),
    ))
}

/// `None` if a failed read left the question open.
fn conclude(block: &Block, result: Result<()>) -> Option<Result<(), Difference>> {
    let (outcome, verdict) = match result {
        Ok(()) => ("matched", Some(Ok(()))),
        Err(Error::Difference(difference)) => ("differed", Some(Err(difference))),
        Err(error) => {
            tracing::warn!("could not audit block {}: {error}", block.number());
            ("failed", None)
        }
    };
    count(outcome);
    verdict
}

fn count(outcome: &'static str) {
    counter!("forewarn_audit_blocks_total", "outcome" => outcome).increment(1);
}
