//! Examines committed blocks against this replica's own state, on threads of low priority.
//!
//! History is served from write sets, so once a block is applied, a read just before it returns the
//! old values that the block itself claims. A leader that executed on a stale value would agree
//! with itself. So the old values are checked apart: in its own turn a follower reads them before
//! it applies the block, and when it is late or is asked, it looks up the write before.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, bounded, select_biased};
use forewarn_block::Block;
use forewarn_disk::Priority;
use forewarn_evm::differences::{name_key, name_value};
use forewarn_evm::{Machine, Mismatch};
use forewarn_ledger::Ledger;
use forewarn_state::Use;
use forewarn_types::{Key, Niceness, NodeId, Value, Write};
use metrics::counter;

use super::dispute::Event;
use super::message::Question;
use super::recall::Recall;
use super::retirements::Retirements;
use super::rota::Job;
use super::turns::Turns;
use crate::execute::{check_execution, check_header, check_state_root, difference};
use crate::suspects::suspects;
use crate::{Difference, Error, Result};

/// Turns that wait, and the memory of their blocks. The second also bounds their reads in flight.
const TURNS_MAX: usize = 4096;
const TURN_BYTES_MAX: usize = 32 << 20;
const QUESTIONS_MAX: usize = 8;
/// Between looks for turns that are left.
const IDLE: Duration = Duration::from_millis(250);

pub(super) type Questions = Sender<(NodeId, Question)>;

/// This replica's values before a block, by index of write, unless found equal at once.
type Held = Receiver<(usize, forewarn_store::Result<Value>)>;

struct Turn {
    number: u64,
    /// Unless the block is not drawn.
    drawn: Option<(Arc<Block>, Held)>,
}

/// The applier's end of the examiners' queue.
pub(super) struct Queue {
    queue: Sender<Turn>,
    bytes: Arc<AtomicUsize>,
}

impl Queue {
    /// `block` is the next to be applied, and is not applied during the call. If there is no room,
    /// its turn is taken late.
    pub fn offer(&self, ledger: &Ledger, block: &Arc<Block>, is_drawn: bool) {
        if self.queue.is_full() || self.bytes.load(Relaxed) > TURN_BYTES_MAX {
            return;
        }
        let drawn = is_drawn.then(|| {
            self.bytes.fetch_add(block.memory_bytes(), Relaxed);
            (block.clone(), start_reading(ledger, block))
        });
        let _ = self.queue.try_send(Turn { number: block.number(), drawn });
    }
}

fn start_reading(ledger: &Ledger, block: &Block) -> Held {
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
    held
}

/// Compares the old values of the next block with those that the cache happens to hold.
pub(super) fn check_against_memory(ledger: &Ledger, block: &Block) -> Option<Event> {
    let (write, held) = ledger.state().contradiction(&block.writes)?;
    let difference = check_old(block, write, &held).err()?;
    let (head, doubted) = (block.number(), Some(write.key));
    let question = Question { block: block.number(), hash: block.hash, head, doubted };
    Some(Event::Found { question, difference })
}

#[derive(Clone)]
pub(super) struct Examiner {
    ledger: Ledger,
    recall: Arc<Recall>,
    turns: Arc<Turns>,
    queue: Receiver<Turn>,
    queue_bytes: Arc<AtomicUsize>,
    questions: Receiver<(NodeId, Question)>,
    events: Sender<Event>,
}

impl Examiner {
    pub fn new(
        ledger: Ledger,
        recall: Arc<Recall>,
        turns: Arc<Turns>,
        events: Sender<Event>,
    ) -> (Self, Queue, Questions) {
        let ((offer, queue), (ask, questions)) = (bounded(TURNS_MAX), bounded(QUESTIONS_MAX));
        let queue_bytes = Arc::<AtomicUsize>::default();
        let offer = Queue { queue: offer, bytes: queue_bytes.clone() };
        (Self { ledger, recall, turns, queue, queue_bytes, questions, events }, offer, ask)
    }

    pub fn run(self, stopped: &Receiver<()>) {
        Niceness::Upkeep.set();
        let (mut machine, mut pause) = (Machine::new(self.ledger.spec()), IDLE);
        loop {
            let wait = std::mem::take(&mut pause);
            let event = select_biased! {
                recv(stopped) -> _ => return,
                recv(self.questions) -> asked => match asked {
                    Ok((asker, question)) => self.answer(&mut machine, asker, question),
                    Err(_) => return,
                },
                recv(self.queue) -> turn => match turn {
                    Ok(turn) => self.take_turn(&mut machine, turn),
                    Err(_) => return,
                },
                default(wait) => match self.turns.next(self.ledger.head_number()) {
                    Some(job) => self.catch_up(&mut machine, job),
                    None => {
                        pause = IDLE;
                        None
                    }
                },
            };
            if let Some(event) = event {
                let _ = self.events.send(event);
            }
        }
    }

    fn take_turn(&self, machine: &mut Machine, Turn { number, drawn }: Turn) -> Option<Event> {
        self.turns.rota.lock().begin(number);
        let Some((block, held)) = drawn else {
            self.turns.rota.lock().finish(number);
            return None;
        };
        let mut doubted = None;
        let old_values = held.iter().try_for_each(|(index, value)| {
            let write = &block.writes[index];
            Ok(check_old(&block, write, &value?).inspect_err(|_| doubted = Some(write.key))?)
        });
        self.queue_bytes.fetch_sub(block.memory_bytes(), Relaxed);
        // Old values are costly to check late, and execution is not. So the queue comes first.
        if old_values.is_ok() && !self.queue.is_empty() {
            self.turns.rota.lock().defer(number);
            return None;
        }
        self.end_turn(&block, old_values.and_then(|()| self.examine(machine, &block)), doubted)
    }

    fn catch_up(&self, machine: &mut Machine, job: Job) -> Option<Event> {
        let (Job::Execute(number) | Job::Late(number)) = job;
        let block = match self.due_block(number) {
            Ok(Some(block)) => block,
            Ok(None) => {
                self.turns.rota.lock().finish(number);
                return None;
            }
            Err(error) => {
                conclude(number, Err(error));
                self.turns.rota.lock().fail(number);
                return None;
            }
        };
        let (mut old_values, mut doubted) = (Ok(()), None);
        if job == Job::Late(number) {
            counter!("forewarn_audit_late_blocks_total").increment(1);
            old_values = check_old_values(&self.ledger, &block, &mut doubted);
        }
        self.end_turn(&block, old_values.and_then(|()| self.examine(machine, &block)), doubted)
    }

    /// `None` if it is not drawn, an operator has accepted it, or it can no longer be executed.
    fn due_block(&self, number: u64) -> Result<Option<Arc<Block>>> {
        if self.ledger.is_doubted_by_audit(number) {
            return Ok(None);
        }
        let block = Some(self.ledger.committed_block(number)?).filter(|it| self.turns.is_drawn(it));
        if block.is_some() && number <= self.ledger.oldest_state() {
            tracing::warn!("block {number} has left this node's history without its audit");
            count("skipped");
            return Ok(None);
        }
        Ok(block)
    }

    fn end_turn(&self, block: &Block, result: Result<()>, doubted: Option<Key>) -> Option<Event> {
        let verdict = conclude(block.number(), result);
        match verdict {
            Some(Ok(())) => self.turns.rota.lock().finish(block.number()),
            _ => self.turns.rota.lock().fail(block.number()),
        }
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
        let verdict =
            conclude(block.number(), old_value.and_then(|()| self.examine(machine, &block)))?;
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

/// For a block that has been applied: execution starts from its own old values, and would agree with
/// a leader that read a stale one. `doubted` gets the key that differs.
pub(super) fn check_old_values(
    ledger: &Ledger,
    block: &Block,
    doubted: &mut Option<Key>,
) -> Result<()> {
    // Then execution does not believe them either.
    if ledger.is_doubted_by_audit(block.number()) {
        return Ok(());
    }
    for write in &block.writes {
        match ledger.written_before(&write.key, block.number(), Priority::Background) {
            // It was last written before this node's history.
            Err(forewarn_ledger::Error::Doubted { .. }) => {}
            held => check_old(block, write, &held?).inspect_err(|_| *doubted = Some(write.key))?,
        }
    }
    Ok(())
}

fn check_old(block: &Block, write: &Write, held: &Value) -> Result<(), Difference> {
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
fn conclude(block: u64, result: Result<()>) -> Option<Result<(), Difference>> {
    let (outcome, verdict) = match result {
        Ok(()) => ("matched", Some(Ok(()))),
        Err(Error::Difference(difference)) => ("differed", Some(Err(difference))),
        Err(error) => {
            tracing::warn!("could not audit block {block}: {error}");
            ("failed", None)
        }
    };
    count(outcome);
    verdict
}

fn count(outcome: &'static str) {
    counter!("forewarn_audit_blocks_total", "outcome" => outcome).increment(1);
}
