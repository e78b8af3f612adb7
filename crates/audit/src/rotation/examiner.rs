//! Executes committed blocks again on this replica's own state, on threads of low priority.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use crossbeam_channel::{Receiver, Sender, bounded, select_biased};
use forewarn_block::Block;
use forewarn_disk::Priority;
use forewarn_evm::{Machine, Mismatch, StateView, Unavailable};
use forewarn_ledger::{Ledger, Overlay, View};
use forewarn_types::{Key, Niceness, NodeId, Value, Write};
use metrics::counter;

use super::cores::{Core, Cores, held_bytes};
use super::dispute::Event;
use super::inquiry::Inquiry;
use super::message::Question;
use super::old_values::{check_old, check_old_values};
use super::recall::Recall;
use super::retirements::Retirements;
use super::rota::Job;
use super::turns::Turns;
use crate::execute::{check_execution, check_header, check_state_root, difference};
use crate::suspects::suspects;
use crate::{Difference, Error, Result};

/// Most of them wait for the disk, or for one of the [`Cores`].
pub(super) const EXAMINERS: usize = 16;
const ERRANDS_MAX: usize = 8;
/// Between looks for turns that are left.
const IDLE: Duration = Duration::from_millis(250);

/// What goes before any turn.
pub(super) enum Errand {
    Answer {
        asker: NodeId,
        question: Question,
    },
    /// The leader's own state held another value than its block replaced. So it is not its store
    /// that is at fault, but the way in which it ran the calls.
    Misread {
        block: Arc<Block>,
        key: Key,
        held: Value,
        difference: Difference,
    },
}

#[derive(Clone)]
pub(super) struct Examiner {
    ledger: Ledger,
    recall: Arc<Recall>,
    pub turns: Arc<Turns>,
    inquiry: Inquiry,
    cores: Arc<Cores>,
    errands: Receiver<Errand>,
    /// Wakes an idle examiner for a turn.
    bell: (Sender<()>, Receiver<()>),
    events: Sender<Event>,
}

impl Examiner {
    pub fn new(
        ledger: Ledger,
        recall: Arc<Recall>,
        turns: Arc<Turns>,
        inquiry: Inquiry,
        events: Sender<Event>,
    ) -> (Self, Sender<Errand>) {
        let ((send, errands), bell) = (bounded(ERRANDS_MAX), bounded(EXAMINERS));
        (
            Self { ledger, recall, turns, inquiry, cores: Arc::default(), errands, bell, events },
            send,
        )
    }

    pub fn take_turns(self, stopped: &Receiver<()>) {
        Niceness::Upkeep.set();
        let mut pause = IDLE;
        loop {
            select_biased! {
                recv(stopped) -> _ => return,
                recv(self.bell.1) -> _ => {}
                default(std::mem::take(&mut pause)) => {}
            }
            let core = self.cores.take();
            let Some(job) = self.turns.next(self.ledger.head_number()) else {
                pause = IDLE;
                continue;
            };
            let event = self.take_turn(job, &core);
            drop(core);
            self.report(event);
        }
    }

    /// A halt waits for these, so they do not wait for one of the [`Cores`], nor give way.
    pub fn run_errands(self, stopped: &Receiver<()>) {
        Niceness::Upkeep.set();
        loop {
            let errand = select_biased! {
                recv(stopped) -> _ => return,
                recv(self.errands) -> errand => errand,
            };
            match errand {
                Ok(Errand::Answer { asker, question }) => self.report(self.answer(asker, question)),
                Ok(Errand::Misread { block, key, held, difference }) => {
                    self.retire_suspects(&block, vec![truth(key, held)], &difference);
                }
                Err(_) => return,
            }
        }
    }

    pub fn report(&self, event: Option<Event>) {
        if let Some(event) = event {
            let _ = self.events.send(event);
        }
    }

    /// For a block whose old values were true.
    pub fn defer(&self, number: u64) {
        self.turns.rota.lock().defer(number);
        let _ = self.bell.0.try_send(());
    }

    fn take_turn(&self, job: Job, core: &Core) -> Option<Event> {
        let (Job::Execute(number) | Job::Late(number)) = job;
        let is_own = |block| Ok((self.turns.makers.disown(&self.ledger, number)?, block));
        let block = match self.due_block(number).and_then(|it| it.map(is_own).transpose()) {
            Ok(Some((false, block))) => block,
            Ok(Some((true, _))) => {
                self.turns.rota.lock().fail(number);
                return None;
            }
            Ok(None) => {
                self.turns.rota.lock().pass_over(number);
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
            old_values = check_old_values(&self.ledger, &block, &mut doubted, Some(core));
        }
        self.end_turn(&block, old_values.and_then(|()| self.examine(&block, Some(core))), doubted)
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

    pub fn end_turn(
        &self,
        block: &Block,
        result: Result<()>,
        doubted: Option<Key>,
    ) -> Option<Event> {
        let verdict = conclude(block.number(), result);
        match verdict {
            Some(Ok(())) => self.turns.rota.lock().finish(block.number()),
            _ => self.turns.rota.lock().fail(block.number()),
        }
        let head = self.ledger.head_number();
        let question = Question { block: block.number(), hash: block.hash, head, doubted };
        Some(Event::Found { question, difference: verdict?.err()? })
    }

    fn answer(&self, asker: NodeId, question: Question) -> Option<Event> {
        let block = self.ledger.block(question.block).ok()??;
        if block.hash != question.hash
            || block.number() == 0
            || self.ledger.head_number() < question.head
        {
            return None;
        }
        let mut truths = Vec::new();
        let old_value = match question.doubted.and_then(|key| block.write(&key)) {
            Some(write) => {
                match self.ledger.written_before(&write.key, block.number(), Priority::Background) {
                    Err(forewarn_ledger::Error::Doubted { .. }) => return None,
                    held => held.map_err(Error::from).and_then(|held| {
                        let note = |_: &_| truths.push(truth(write.key, held.clone()));
                        Ok(check_old(&block, write, &held).inspect_err(note)?)
                    }),
                }
            }
            None => Ok(()),
        };
        let verdict =
            conclude(block.number(), old_value.and_then(|()| self.examine(&block, None)))?;
        if verdict.is_ok()
            && self.turns.makers.own_term(&self.ledger, block.number()).ok()?.is_some()
        {
            return None;
        }
        if let Err(difference) = &verdict
            && (truths.is_empty() || !self.inquiry.blames_state(block.number()))
        {
            // Two followers have now found it. This comes before the halt, which may be cleared.
            self.retire_suspects(&block, truths, difference);
        }
        Some(Event::Examined { asker, block: block.number(), difference: verdict.err() })
    }

    /// `truths` replace what history says of the state before `block`.
    fn retire_suspects(&self, block: &Block, truths: Vec<Write>, difference: &Difference) {
        let Ok(before) = self.ledger.at(block.number() - 1) else { return };
        let mut before = Overlay::new(before.with_priority(Priority::Background));
        before.apply(truths);
        let suspects = suspects(&mut Machine::new(self.ledger.spec()), before, block).into_iter();
        let mismatches = suspects.map(|program| Mismatch { program, what: difference.to_string() });
        if self.recall.merge(&Retirements::of(mismatches)) {
            let _ = self.events.send(Event::Retired);
        }
    }

    fn examine(&self, block: &Block, core: Option<&Core>) -> Result<()> {
        check_header(block)?;
        if block.correction().is_some() {
            // One that an operator asked for lies within what `clear-halt` accepts.
            return Err(difference(block, "it replaces the state root").into());
        }
        // A machine keeps the memory of its largest transaction, so none outlives a block.
        execute_again(&self.ledger, &mut Machine::new(self.ledger.spec()), block, core)?;
        if block.lattice.is_some() { self.check_roots(block.number(), core) } else { Ok(()) }
    }

    /// Those of the blocks up to `last`, since the one before it that carries a lattice. Each would
    /// by itself cost all the hashing since that one.
    fn check_roots(&self, last: u64, core: Option<&Core>) -> Result<()> {
        let mut first = last;
        let mut lattice = loop {
            match &self.ledger.committed_block(first - 1)?.lattice {
                Some(lattice) => break lattice.clone(),
                None => first -= 1,
            }
        };
        for number in first..=last {
            core.inspect(|core| core.give_way());
            let block = self.ledger.committed_block(number)?;
            lattice.apply(&block.writes);
            if !self.ledger.is_doubted_by_audit(number) {
                check_state_root(&block, &lattice)?;
            }
        }
        Ok(())
    }
}

fn truth(key: Key, held: Value) -> Write {
    Write { key, old: held.clone(), new: held }
}

/// On this replica's history. `core` is lent to others while the disk is read, and gives way before each
/// transaction.
pub(super) fn execute_again(
    ledger: &Ledger,
    machine: &mut Machine,
    block: &Block,
    core: Option<&Core>,
) -> Result<()> {
    let mut before = Before {
        claimed: ledger.old_values(block).collect(),
        view: ledger.at(block.number() - 1)?.with_priority(Priority::Audit),
        core: core.map(|core| (core, held_bytes(block))),
    };
    let give_way = || core.into_iter().for_each(Core::give_way);
    let verdict = check_execution(ledger.spec(), machine, &mut before, block, give_way);
    before.view.take_error().map_or(Ok(()), Err)?;
    Ok(verdict?)
}

/// The state before a block.
struct Before<'a> {
    /// The block's old values, which a search of history would only find again.
    claimed: HashMap<Key, Value>,
    view: View,
    /// With the memory that the execution may hold by now.
    core: Option<(&'a Core<'a>, usize)>,
}

impl StateView for Before<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        if let Some(value) = self.claimed.get(key) {
            return Ok(value.clone());
        }
        let value = match self.core.filter(|_| self.view.may_wait_for(key)) {
            Some((core, held_bytes)) => core.aside(held_bytes, || self.view.get(key)),
            None => self.view.get(key),
        }?;
        if let (Some((_, held_bytes)), Value::Code(code)) = (&mut self.core, &value) {
            // With a bit for each byte, to mark where jumps may land.
            *held_bytes += code.len() + code.len() / 8;
        }
        Ok(value)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.view.block_hash(number)
    }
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::time::Instant;

    use forewarn_ledger::testing::{REGISTER, TestChain, Wallet};
    use forewarn_types::thread_cpu_time;
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;

    #[test]
    fn the_code_that_a_turn_has_read_counts_as_memory_that_it_holds() {
        let (chain, cores) = (TestChain::default(), Cores::default());
        let (core, view) = (cores.take(), chain.ledger.at(0).unwrap());
        let mut before = Before { claimed: HashMap::default(), view, core: Some((&core, 0)) };
        let account = before.get(&Key::Account(REGISTER)).unwrap().account();
        let Ok(Value::Code(code)) = before.get(&Key::Code(account.code_hash)) else { panic!() };
        assert!(before.core.unwrap().1 >= code.len().max(1));
    }

    /// How often this thread has slept.
    fn times_asleep() -> u64 {
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        let count = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse().unwrap()
    }

    /// Runs `work` as an examiner, on one processor with a busy thread.
    fn beside_a_busy_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
        let (mut one, is_over) = (CpuSet::new(), AtomicBool::new(false));
        one.set(sched_getcpu());
        sched_setaffinity(None, &one).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    std::hint::spin_loop()
                }
            });
            let examiner = scope.spawn(|| {
                Niceness::Upkeep.set();
                work()
            });
            let result = examiner.join();
            is_over.store(true, Relaxed);
            result.unwrap()
        })
    }

    const PAYMENTS: u64 = 400;

    fn one_block() -> TestChain {
        let (mut chain, mut wallet) = (TestChain::default(), Wallet::new(0));
        chain.commit((0..PAYMENTS).map(|it| wallet.register(1, it)));
        chain
    }

    /// How often the head's turn slept, its CPU time, and its length.
    fn turn(ledger: &Ledger, core: Option<&Core>) -> (u64, Duration, Duration) {
        let mut machine = Machine::new(ledger.spec());
        let (sleeps, cpu, began) = (times_asleep(), thread_cpu_time(), Instant::now());
        execute_again(ledger, &mut machine, &ledger.head(), core).unwrap();
        let (cpu, length) = (thread_cpu_time() - cpu, began.elapsed());
        (times_asleep() - sleeps, cpu, length)
    }

    #[test]
    fn a_turn_rests_beside_a_busy_thread_but_not_for_every_transaction() {
        let (ledger, cores) = (&one_block().ledger, Cores::default());
        let ((reads, ..), (sleeps, cpu, length)) =
            beside_a_busy_thread(|| (turn(ledger, None), turn(ledger, Some(&cores.take()))));
        // Its reads sleep too.
        let rests = sleeps.saturating_sub(reads);
        assert!((1..PAYMENTS / 2).contains(&rests), "it rested {rests} times");
        // It gives way all through the turn: its niceness alone would leave it a quarter.
        assert!(cpu * 8 <= length, "it ran for {cpu:?} of {length:?}");
    }

    /// A follower's part of 20,000 payments a second takes half a core or more. This asks for two fifths.
    #[test]
    #[should_panic(expected = "known bug: the audit falls behind")]
    fn the_audit_keeps_up_on_a_follower_with_no_core_to_spare() {
        let (ledger, cores) = (&one_block().ledger, Cores::default());
        let (work, length) = beside_a_busy_thread(|| {
            let began = Instant::now();
            let examine = || turn(ledger, Some(&cores.take())).1;
            let work: Duration = std::thread::scope(|scope| {
                let examiners = Vec::from_iter((0..EXAMINERS / 2).map(|_| scope.spawn(examine)));
                examiners.into_iter().map(|it| it.join().unwrap()).sum()
            });
            (work, began.elapsed())
        });
        assert!(
            length * 2 <= work * 5,
            "known bug: the audit falls behind: {work:?} took {length:?}"
        );
    }
}
