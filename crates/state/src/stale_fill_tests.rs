//! The stale fill, on the real cache, under every order of its threads' steps.
//!
//! Each block writes the next version of one key. No reader may get a
//! version older than the last block applied before it asked, and the cache must end up with the
//! last. Each race is run again with the lease check removed, and must then fail.

use std::sync::Arc;

use alloy_primitives::{Address, B256, U256};
use forewarn_disk::Priority;
use forewarn_store::{Ask, Found, Salt};
use forewarn_types::{Key, Position, Value, Witness, Witnesses, Write};
use shuttle::scheduler::{DfsScheduler, RandomScheduler, Scheduler};
use shuttle::thread;

use crate::cache::Cache;
use crate::sums::Sums;
use crate::{Backing, Reader, Result, State, Use, Want, sync};

const KEY: Key = Key::Slot(Address::ZERO, B256::ZERO);
const OTHER: Key = Key::Account(Address::ZERO);

/// A write buffer over a disk. A disk read sees the value at its start, and ends at its reader's
/// next poll, which lets shuttle put anything in between.
struct SlowStore(parking_lot::Mutex<Layers>);

struct Layers {
    buffered: Option<Value>,
    flushed: Value,
}

impl SlowStore {
    fn layers(&self) -> parking_lot::MutexGuard<'_, Layers> {
        sync::interleave(true);
        self.0.lock()
    }
}

impl Backing for SlowStore {
    type Lookups = Vec<(u32, Value)>;

    fn lookups(&self) -> Self::Lookups {
        Vec::new()
    }

    fn start(&self, reads: &mut Self::Lookups, asks: &[Ask], mut known: impl FnMut(u32, Value)) {
        for Ask { key, tag, .. } in asks {
            match self.get_blocking(key, Priority::Needed).unwrap() {
                (value, true) => reads.push((*tag, value)),
                (value, false) => known(*tag, value),
            }
        }
    }

    fn poll(reads: &mut Self::Lookups, mut found: impl FnMut(Found)) {
        reads
            .drain(..)
            .for_each(|(tag, value)| found(Found { tag, value: Ok(value), bucket: None }));
    }

    fn get_blocking(&self, key: &Key, _: Priority) -> Result<(Value, bool)> {
        if *key != KEY {
            return Ok((Value::Absent, false));
        }
        let layers = self.layers();
        Ok(layers.buffered.clone().map_or((layers.flushed.clone(), true), |it| (it, false)))
    }

    fn apply(&self, _: Position, writes: &[Write]) -> Result<()> {
        self.layers().buffered = Some(writes[0].new.clone());
        Ok(())
    }

    fn salt(&self) -> Salt {
        Salt::default()
    }
}

/// What the key holds at each version, from 0.
#[derive(Clone, Copy)]
struct Versions(&'static [u64]);

const REWRITTEN: Versions = Versions(&[1, 2, 3]);
const DELETED: Versions = Versions(&[1, 0]);
const CREATED: Versions = Versions(&[0, 2]);

impl Versions {
    /// Every word differs, so that a torn entry is no version.
    fn value(self, version: usize) -> Value {
        Value::slot(U256::from_limbs([self.0[version]; 4]))
    }
}

struct Race {
    state: State<SlowStore>,
    versions: Versions,
    applied: parking_lot::Mutex<usize>,
    /// Each with the oldest version that it may be.
    answers: parking_lot::Mutex<Vec<(u64, Value)>>,
}

impl Race {
    /// A cache of no bytes has one set, where a speculative entry stays until the next comes.
    fn new(versions: Versions, planted: bool) -> Self {
        let sums = Sums::new([7; 16], Salt::default(), 0, 0);
        sums.apply(0, &[Write { key: KEY, old: Value::Absent, new: versions.value(0) }]);
        sums.declare_complete();
        let store = SlowStore(Layers { buffered: None, flushed: versions.value(0) }.into());
        let mut cache = Cache::new(0, [9; 16]);
        cache.skips_lease_check = planted;
        let state = State::assemble(store, cache, Some(sums.into()));
        Self { state, versions, applied: 0.into(), answers: Default::default() }
    }

    fn read(&self) {
        self.finish_read(self.start_read(Witnesses::NONE));
    }

    fn start_read(&self, witnesses: &Witnesses) -> Reader<SlowStore> {
        let (mut reader, token) = (self.state.reader(), *self.applied.lock() as u64);
        let (priority, usage) = (Priority::Guess, Use::Speculative);
        let want = Want { key: KEY, token, priority, usage, witnesses, testify: None };
        reader.read(&[want], |it| self.answers.lock().push((it.token, it.value.unwrap())));
        reader
    }

    fn finish_read(&self, mut reader: Reader<SlowStore>) {
        reader.poll(|it| self.answers.lock().push((it.token, it.value.unwrap())));
        assert_eq!(reader.in_flight(), 0);
    }

    fn load(&self) {
        let oldest = *self.applied.lock() as u64;
        let value = self.state.load_blocking(KEY, Priority::Query).unwrap();
        self.answers.lock().push((oldest, value));
    }

    /// Offers a witness that the key has `value`. If it fails, the disk's read never ends.
    fn testify(&self, value: Value) {
        let mut opened = Vec::from_iter((!value.is_absent()).then_some((0, &value)));
        let mut witnesses = Witnesses::default();
        witnesses.push(Witness::new(Salt::default().place(&KEY), 0, &mut opened, &mut []).unwrap());
        self.start_read(&witnesses);
    }

    fn testify_bare(&self, version: usize) {
        let (mut witnesses, value) = (Witnesses::default(), self.versions.value(version));
        witnesses.push(Witness::bare(Salt::default().place(&KEY), 0, &value));
        self.start_read(&witnesses);
    }

    fn write(&self) {
        let version = *self.applied.lock();
        let (old, new) = (self.versions.value(version), self.versions.value(version + 1));
        self.state.apply(Position::default(), &[Write { key: KEY, old, new }]).unwrap();
        *self.applied.lock() += 1;
    }

    fn flush(&self) {
        let mut layers = self.state.store().layers();
        layers.flushed = layers.buffered.take().expect("a write came first");
    }

    fn evict(&self) {
        self.state.load_blocking(OTHER, Priority::Query).unwrap();
    }

    fn check(&self) {
        self.read();
        let last = *self.applied.lock();
        let resident = self.state.resident(&KEY, Use::Real);
        assert_eq!(resident, Some(self.versions.value(last)), "stale entry");
        for (oldest, answer) in self.answers.lock().iter() {
            let mut current = (*oldest as usize..=last).map(|at| self.versions.value(at));
            assert!(current.any(|value| value == *answer), "stale answer {answer:?}");
        }
    }
}

/// Two threads take every order. Three have too many, and take a sample.
fn explore(versions: Versions, planted: bool, threads: &'static [fn(&Race)]) -> usize {
    let scheduler: Box<dyn Scheduler + Send> = match threads.len() {
        ..=2 => Box::new(DfsScheduler::new(None, false)),
        _ => Box::new(RandomScheduler::new(30_000)),
    };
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

fn write_flush_evict(race: &Race) {
    race.write();
    race.flush();
    race.evict();
}

#[test]
fn a_fill_never_replaces_a_write() {
    holds_only_by_the_lease(REWRITTEN, &[Race::write, Race::read]);
}

#[test]
fn a_fill_never_returns_after_its_write_was_flushed_and_evicted() {
    holds_only_by_the_lease(REWRITTEN, &[write_flush_evict, Race::read]);
}

#[test]
fn a_fill_never_replaces_a_write_that_is_kept() {
    fn keep_and_write(race: &Race) {
        race.state.keep_next_writes();
        race.write();
    }
    holds_only_by_the_lease(REWRITTEN, &[keep_and_write, Race::read]);
    holds_only_by_the_lease(REWRITTEN, &[keep_and_write, Race::evict, Race::read]);
}

#[test]
fn a_fill_never_revives_a_deleted_key() {
    holds_only_by_the_lease(DELETED, &[write_flush_evict, Race::read]);
}

#[test]
fn a_fill_of_absence_never_hides_a_new_key() {
    holds_only_by_the_lease(CREATED, &[write_flush_evict, Race::read]);
}

#[test]
fn two_readers_of_one_key_each_obey_their_own_lease() {
    holds_only_by_the_lease(REWRITTEN, &[Race::write, Race::read, Race::read]);
}

#[test]
fn a_blocking_load_obeys_its_lease() {
    holds_only_by_the_lease(REWRITTEN, &[write_flush_evict, Race::load]);
}

#[test]
fn a_read_that_overtakes_an_older_one_is_not_undone_by_it() {
    fn write_during_read(race: &Race) {
        let reader = race.start_read(Witnesses::NONE);
        write_flush_evict(race);
        race.finish_read(reader);
    }
    holds_only_by_the_lease(REWRITTEN, &[write_during_read, Race::read, Race::load]);
}

#[test]
fn an_old_fill_is_not_taken_for_a_new_lease_on_the_same_key() {
    fn write_then_miss(race: &Race) {
        race.write();
        race.flush();
        race.read();
    }
    holds_only_by_the_lease(REWRITTEN, &[write_then_miss, Race::read]);
}

#[test]
fn a_deposed_leaders_read_never_outlives_the_new_leaders_blocks() {
    fn step_down_and_follow(race: &Race) {
        race.write();
        race.write();
        race.flush();
    }
    holds_only_by_the_lease(REWRITTEN, &[step_down_and_follow, Race::read]);
}

#[test]
fn an_entry_is_never_torn_nor_left_stale_by_a_write_that_found_its_set_locked() {
    fn fill_and_write(race: &Race) {
        race.load();
        race.write();
    }
    explore(REWRITTEN, false, &[fill_and_write, Race::read]);
    holds_only_by_the_lease(REWRITTEN, &[fill_and_write, Race::evict, Race::read]);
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
            assert!(race.state.store().layers().buffered.is_some(), "ahead of the store");
        }
    }
    println!("{} schedules", explore(REWRITTEN, false, &[Race::write, testify_early]));
}

#[test]
fn a_key_is_never_provably_absent_while_it_is_rewritten() {
    explore(REWRITTEN, false, &[write_flush_evict, |race| race.testify(Value::Absent)]);
}

#[test]
fn a_bare_value_never_outlives_a_write_to_its_key() {
    for versions in [REWRITTEN, DELETED] {
        holds_only_by_the_lease(versions, &[write_flush_evict, |race| race.testify_bare(0)]);
    }
}
