//! Checks the values that a block says it replaced.
//!
//! History is served from write sets, so once a block is applied, a read just before it returns the
//! old values that the block itself claims. A leader that executed on a stale value would agree
//! with itself. So the old values are checked apart: in its own turn a follower reads them before
//! it applies the block, and when it is late or is asked, it looks up the write before.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_channel::{Receiver, Sender, bounded, select_biased};
use forewarn_block::Block;
use forewarn_disk::Priority;
use forewarn_evm::differences::{name_key, name_value};
use forewarn_ledger::Ledger;
use forewarn_state::Use;
use forewarn_types::{Key, Niceness, Value, Write};

use super::cores::Core;
use super::dispute::Event;
use super::examiner::Examiner;
use crate::execute::difference;
use crate::{Difference, Result};

/// Turns that wait, and the memory of their blocks. The second also bounds their reads in flight.
const TURNS_MAX: usize = 4096;
const TURN_BYTES_MAX: usize = 32 << 20;

/// This replica's values before a block, by index of write, unless found equal at once.
type Held = Receiver<(usize, forewarn_store::Result<Value>)>;

struct Turn {
    number: u64,
    /// Unless the block is not drawn.
    drawn: Option<(Arc<Block>, Held)>,
}

/// The applier's end of the [`Reader`]'s queue.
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
            ledger.store().get(key, Priority::Audit, done)
        });
        if let Some(value) = value.filter(|value| value != old) {
            let _ = answers.try_send((index, Ok(value)));
        }
    }
    held
}

/// Begins the turns that are on time. Old values are costly to check late, and execution is not, so
/// it has a thread of its own, and leaves execution to the examiners.
pub(super) struct Reader {
    examiner: Examiner,
    queue: Receiver<Turn>,
    queue_bytes: Arc<AtomicUsize>,
}

impl Reader {
    pub fn new(examiner: Examiner) -> (Self, Queue) {
        let ((offer, queue), queue_bytes) = (bounded(TURNS_MAX), Arc::<AtomicUsize>::default());
        let offer = Queue { queue: offer, bytes: queue_bytes.clone() };
        (Self { examiner, queue, queue_bytes }, offer)
    }

    pub fn run(self, stopped: &Receiver<()>) {
        Niceness::Upkeep.set();
        loop {
            let turn = select_biased! {
                recv(stopped) -> _ => return,
                recv(self.queue) -> turn => turn,
            };
            let Ok(turn) = turn else { return };
            self.examiner.report(self.begin(turn));
        }
    }

    fn begin(&self, Turn { number, drawn }: Turn) -> Option<Event> {
        let rota = &self.examiner.turns.rota;
        let is_first = rota.lock().coverage().is_none();
        rota.lock().begin(number);
        // If every node crashed before that is saved, the audit would begin anew, after the turns that are left.
        self.examiner.report(is_first.then_some(Event::Began));
        let Some((block, held)) = drawn else {
            rota.lock().pass_over(number);
            return None;
        };
        let mut doubted = None;
        let old_values = held.iter().try_for_each(|(index, value)| {
            let write = &block.writes[index];
            Ok(check_old(&block, write, &value?).inspect_err(|_| doubted = Some(write.key))?)
        });
        self.queue_bytes.fetch_sub(block.memory_bytes(), Relaxed);
        if old_values.is_err() {
            return self.examiner.end_turn(&block, old_values, doubted);
        }
        self.examiner.defer(number);
        None
    }
}

/// For a block that has been applied: execution starts from its own old values, and would agree with
/// a leader that read a stale one. `doubted` gets the key that differs. `core` gives way
/// before each search, and is lent to others during it.
pub(super) fn check_old_values(
    ledger: &Ledger,
    block: &Block,
    doubted: &mut Option<Key>,
    core: Option<&Core>,
) -> Result<()> {
    // Then execution does not believe them either.
    if ledger.is_doubted_by_audit(block.number()) {
        return Ok(());
    }
    for write in &block.writes {
        let search = || ledger.written_before(&write.key, block.number(), Priority::Audit);
        core.inspect(|core| core.give_way());
        match core.map_or_else(search, |core| core.aside(block.memory_bytes(), search)) {
            // It was last written before this node's history.
            Err(forewarn_ledger::Error::Doubted { .. }) => {}
            held => check_old(block, write, &held?).inspect_err(|_| *doubted = Some(write.key))?,
        }
    }
    Ok(())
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
