//! The stale fill, on the real cache, under every order in which its locks can be taken.
//!
//! Each block writes the next version of one key. No reader may get a
//! version older than the last block applied before it asked, and the cache must end up with the
//! last. Each race is run again with the lease check removed, and must then fail.

use std::collections::HashMap;
use std::sync::Arc;

use alloy_primitives::{Address, B256, U256};
use forewarn_disk::Priority;
use forewarn_store::{Posting, Salt};
use forewarn_types::{Key, Position, Value, Witness, Write};
use shuttle::thread;

use crate::sums::Sums;
use crate::sync::Mutex;
use crate::{Backing, Fetch, Result, State, Use, Waiter, Witnessed};

const KEY: Key = Key::Slot(Address::ZERO, B256::ZERO);
const OTHER: Key = Key::Account(Address::ZERO);

type Completion = Box<dyn FnOnce() + Send>;

/// A write buffer over a disk. A disk read sees the value at its start, and ends when the thread
/// that began it says so, which lets shuttle put anything in between.
struct SlowStore {
    layers: Mutex<Layers>,
    /// Never contended, so its lock need not be one of shuttle's choices.
    reads: parking_lot::Mutex<HashMap<thread::ThreadId, Completion>>,
}

struct Layers {
    buffered: Option<Value>,
    flushed: Value,
}

impl Backing for SlowStore {
    fn get(
        &self,
        key: &Key,
        _: Priority,
        done: impl FnOnce(Result<Value>) + Send + 'static,
    ) -> Option<Value> {
        if *key != KEY {
            return Some(Value::Absent);
        }
        let layers = self.layers.lock();
        if layers.buffered.is_none() {
            let value = layers.flushed.clone();
            self.reads.lock().insert(thread::current().id(), Box::new(move || done(Ok(value))));
        }
        layers.buffered.clone()
    }

    fn apply(&self, _: Position, writes: &[Write], _: &[Posting]) -> Result<()> {
        self.layers.lock().buffered = Some(writes[0].new.clone());
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        0
    }
}

/// What the key holds at each version, from 0.
#[derive(Clone, Copy)]
struct Versions(&'static [u64]);

const REWRITTEN: Versions = Versions(&[1, 2, 3]);
const DELETED: Versions = Versions(&[1, 0]);
const CREATED: Versions = Versions(&[0, 2]);

impl Versions {
    fn value(self, version: usize) -> Value {
        Value::slot(U256::from(self.0[version]))
    }
}

struct Reading {
    oldest_allowed: usize,
    answers: parking_lot::Mutex<Vec<Value>>,
}

impl Waiter for Reading {
    fn loaded(&self, _: &Key, value: Result<Value>) {
        self.answers.lock().push(value.unwrap());
    }
}

struct Race {
    state: State<SlowStore>,
    versions: Versions,
    planted: bool,
    applied: parking_lot::Mutex<usize>,
    readings: parking_lot::Mutex<Vec<Arc<Reading>>>,
}

impl Race {
    /// A cache of no bytes keeps its newest entry, and evicts it for the next.
    fn new(versions: Versions, planted: bool) -> Self {
        let sums = Sums::new([7; 16], Salt::default(), 0, 0);
        sums.apply(0, &[Write { key: KEY, old: Value::Absent, new: versions.value(0) }]);
        sums.declare_complete();
        let layers = Mutex::new(Layers { buffered: None, flushed: versions.value(0) });
        let state =
            State::assemble(SlowStore { layers, reads: Default::default() }, 0, Some(sums.into()));
        state.0.shards.iter().for_each(|shard| shard.lock().skips_lease_check = planted);
        Self { state, versions, planted, applied: 0.into(), readings: Default::default() }
    }

    fn read(&self, priority: Priority) {
        self.start_read(priority);
        self.finish_read();
    }

    fn start_read(&self, priority: Priority) {
        let oldest_allowed = *self.applied.lock();
        let reading = Arc::new(Reading { oldest_allowed, answers: Default::default() });
        self.readings.lock().push(reading.clone());
        let waiter: Arc<dyn Waiter> = reading;
        if let Fetch::Resident(value) = self.state.fetch(&KEY, priority, &waiter) {
            waiter.loaded(&KEY, Ok(value));
        }
    }

    fn finish_read(&self) {
        let completion = self.state.store().reads.lock().remove(&thread::current().id());
        completion.into_iter().for_each(|complete| complete());
    }

    /// Offers a witness that the key has `value`, and reads what the cache then holds.
    fn testify(&self, value: Value) {
        let entries = Vec::from_iter((!value.is_absent()).then_some((KEY, value)));
        let witness = Witness::new(Default::default(), &entries).unwrap();
        if self.state.fill_from(&KEY, &[witness]) == Witnessed::Filled {
            self.read(Priority::Needed);
        }
    }

    fn write(&self) {
        let version = *self.applied.lock();
        let (old, new) = (self.versions.value(version), self.versions.value(version + 1));
        self.state.apply(Position::default(), &[Write { key: KEY, old, new }], &[]).unwrap();
        *self.applied.lock() += 1;
    }

    fn flush(&self) {
        let mut layers = self.state.store().layers.lock();
        layers.flushed = layers.buffered.take().expect("a write came first");
    }

    fn evict(&self) {
        drop(self.state.pin(&OTHER));
    }

    fn check(&self) {
        self.read(Priority::Needed);
        let last = *self.applied.lock();
        let resident = self.state.resident(&KEY, Use::Real);
        assert_eq!(resident, Some(self.versions.value(last)), "stale entry");
        for reading in self.readings.lock().iter() {
            let answers = reading.answers.lock();
            let current = (reading.oldest_allowed..=last).map(|at| self.versions.value(at));
            let current: Vec<_> = current.collect();
            assert!(answers.iter().all(|answer| current.contains(answer)), "stale answer");
            // The planted bug breaks this too, but must be caught for staleness.
            assert!(self.planted || answers.len() == 1, "a reader is answered exactly once");
        }
    }
}

fn explore(versions: Versions, planted: bool, threads: &'static [fn(&Race)]) -> usize {
    let scheduler = shuttle::scheduler::DfsScheduler::new(None, false);
    shuttle::Runner::new(scheduler, shuttle::Config::new()).run(move || {
        let race = Arc::new(Race::new(versions, planted));
        let spawn = |steps: &'static fn(&Race)| {
            let race = race.clone();
            thread::spawn(move || steps(&race))
        };
        let others: Vec<_> = threads[1..].iter().map(spawn).collect();
        threads[0](&race);
        others.into_iter().for_each(|other| other.join().unwrap());
        race.check();
    })
}

fn holds_only_by_the_lease(versions: Versions, threads: &'static [fn(&Race)]) {
    println!("{} schedules", explore(versions, false, threads));
    let caught = std::panic::catch_unwind(|| explore(versions, true, threads))
        .expect_err("the planted bug must be caught");
    assert!(caught.downcast_ref::<String>().is_some_and(|message| message.contains("stale")));
}

fn prefetch(race: &Race) {
    race.read(Priority::Guess);
}

fn write_flush_evict(race: &Race) {
    race.write();
    race.flush();
    race.evict();
}

#[test]
fn a_fill_never_replaces_a_write() {
    holds_only_by_the_lease(REWRITTEN, &[Race::write, prefetch]);
}

#[test]
fn a_fill_never_returns_after_its_write_was_flushed_and_evicted() {
    holds_only_by_the_lease(REWRITTEN, &[write_flush_evict, prefetch]);
}

#[test]
fn a_fill_never_revives_a_deleted_key() {
    holds_only_by_the_lease(DELETED, &[write_flush_evict, prefetch]);
}

#[test]
fn a_fill_of_absence_never_hides_a_new_key() {
    holds_only_by_the_lease(CREATED, &[write_flush_evict, prefetch]);
}

#[test]
fn a_second_reader_joins_the_lease_and_not_the_read() {
    holds_only_by_the_lease(REWRITTEN, &[Race::write, prefetch, prefetch]);
}

#[test]
fn a_read_that_overtakes_a_query_obeys_the_same_lease() {
    fn write_during_query(race: &Race) {
        race.start_read(Priority::Query);
        write_flush_evict(race);
        race.finish_read();
    }
    holds_only_by_the_lease(REWRITTEN, &[write_during_query, prefetch]);
}

#[test]
fn an_old_fill_is_not_taken_for_a_new_lease_on_the_same_key() {
    fn write_then_miss(race: &Race) {
        write_flush_evict(race);
        race.read(Priority::Needed);
    }
    holds_only_by_the_lease(REWRITTEN, &[write_then_miss, prefetch]);
}

#[test]
fn a_deposed_leaders_prefetch_never_outlives_the_new_leaders_blocks() {
    fn step_down_and_follow(race: &Race) {
        let queued_transaction = race.state.pin(&KEY);
        race.write();
        drop(queued_transaction);
        write_flush_evict(race);
    }
    holds_only_by_the_lease(REWRITTEN, &[step_down_and_follow, prefetch]);
}

#[test]
fn a_witness_never_outlives_a_write_to_its_bucket() {
    for versions in [REWRITTEN, DELETED, CREATED] {
        let old_witness: &[fn(&Race)] =
            &[write_flush_evict, |race| race.testify(race.versions.value(0))];
        holds_only_by_the_lease(versions, old_witness);
    }
}

#[test]
fn a_witness_from_a_follower_that_is_ahead_fills_nothing_early() {
    fn testify_early(race: &Race) {
        race.testify(race.versions.value(1));
        if race.state.resident(&KEY, Use::Speculative) == Some(race.versions.value(1)) {
            assert!(race.state.store().layers.lock().buffered.is_some(), "ahead of the store");
        }
    }
    println!("{} schedules", explore(REWRITTEN, false, &[Race::write, testify_early]));
}

#[test]
fn a_key_is_never_provably_absent_while_it_is_rewritten() {
    explore(REWRITTEN, false, &[write_flush_evict, |race| race.testify(Value::Absent)]);
}
