//! Jobs that met a cold key at their turn, because a value that picks it had changed.
//!
//! Such a job waits in a *lane*, and what it expects to write to values that pick keys becomes the
//! lane's *plan*. A later job that reads a planned key runs on top of the plan, to learn its own
//! cold keys, and waits behind. So the reads behind a hot counter overlap, while jobs that read
//! nothing planned pass by. Once a lane's reads are in, it is dissolved, and its jobs are tried
//! again in order. A plan is only a forecast: no result rests on it.
//!
//! A newcomer whose program shows that a planned value picks its keys joins the lane untried.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::mem::{replace, swap};
use std::time::Duration;

use foldhash::HashMap;
use forewarn_types::{Key, KeyHash, Value};
use slab::Slab;
use smallvec::SmallVec;

use crate::forecast::Forecast;
use crate::job::Job;

/// The jobs that a lane plans for: at first, at least and at most.
const WINDOW_FIRST: usize = 64;
const WINDOW_MIN: usize = 2;
const WINDOW_MAX: usize = 2048;
/// A lane that plans for no more is serial: each job's keys depend on the last one's cold values.
const WINDOW_SERIAL: usize = 16;

pub(crate) type LaneId = usize;

/// A value that a lane's jobs are expected to leave.
pub(crate) struct Planned {
    pub lane: LaneId,
    pub value: Value,
    /// A program knows which values do. Under revm, any may.
    pub picks_keys: bool,
}

struct Lane {
    /// Those beyond the window have not run on the plan, and only wait.
    jobs: VecDeque<Box<Job>>,
    window: usize,
    keys: Vec<Key>,
    /// The reads that it waits for.
    awaited: u32,
    is_due: bool,
    /// Since when it has had jobs beyond its window.
    full_since: Option<Duration>,
}

/// A dissolved lane, whose jobs are being tried again.
pub(crate) struct Retrial {
    pub jobs: VecDeque<Box<Job>>,
    pub finished: usize,
    window: usize,
    full_since: Option<Duration>,
    /// The lanes that it has founded. They wait for all the reads that it starts.
    founded: SmallVec<[LaneId; 2]>,
}

impl Retrial {
    pub fn has_founded(&self, id: LaneId) -> bool {
        self.founded.contains(&id)
    }
}

#[derive(Default)]
pub(crate) struct Lanes {
    lanes: Slab<Lane>,
    plan: HashMap<Key, Planned>,
    /// A bit for each planned key's [`mesh`]. While there is a plan, every read of every job looks for one.
    sieve: u128,
    /// Reads under way, and the lanes that wait for each.
    reads: HashMap<Key, SmallVec<[LaneId; 2]>>,
    due: VecDeque<LaneId>,
}

#[inline]
fn mesh(hash: KeyHash) -> u32 {
    hash.0 % u128::BITS
}

impl Lanes {
    #[inline]
    pub fn planned(&self, key: &Key, hash: KeyHash) -> Option<&Planned> {
        if self.plan.is_empty() || self.sieve >> mesh(hash) & 1 == 0 {
            None
        } else {
            self.plan.get(key)
        }
    }

    /// A lane with room, whose plan has a value that picks this job's keys.
    pub fn awaiting(&self, job: &Job) -> Option<LaneId> {
        let (false, Forecast::Run(run)) = (self.plan.is_empty(), &job.forecast) else {
            return None;
        };
        let id = run.picking().find_map(|key| self.planned(key, KeyHash::of(key)))?.lane;
        self.has_room(id).then_some(id)
    }

    /// Has a job wait for the lane's retrial, untried. Its reads could not be in by then anyway.
    pub fn join(&mut self, id: LaneId, job: Box<Job>) {
        self.lanes[id].jobs.push_back(job);
    }

    pub fn found(&mut self, retrial: Option<&mut Retrial>) -> LaneId {
        let window = retrial.as_ref().map_or(WINDOW_FIRST, |retrial| {
            // The first always finishes, so it proves nothing about the plan.
            let earned = WINDOW_MIN + 4 * retrial.finished.saturating_sub(1);
            (retrial.window * 3 / 4).max(earned).min(WINDOW_MAX)
        });
        let (jobs, keys) = (VecDeque::new(), Vec::new());
        let lane = Lane { jobs, window, keys, awaited: 0, is_due: false, full_since: None };
        let id = self.lanes.insert(lane);
        retrial.into_iter().for_each(|retrial| retrial.founded.push(id));
        id
    }

    pub fn has_room(&self, id: LaneId) -> bool {
        self.len_of(id) < self.lanes[id].window
    }

    /// For how long a serial lane has had more jobs than it plans for.
    pub fn serial_since(&self, id: LaneId) -> Option<Duration> {
        self.lanes[id].full_since.filter(|_| self.lanes[id].window <= WINDOW_SERIAL)
    }

    pub fn len_of(&self, id: LaneId) -> usize {
        self.lanes[id].jobs.len()
    }

    /// Adds a job to a lane's plan. Leaves in `misses` the keys that nobody is reading yet.
    pub fn plan(
        &mut self,
        id: LaneId,
        job: Box<Job>,
        (writes, picks_keys): (Vec<(Key, Value)>, bool),
        misses: &mut Vec<Key>,
        retrial: Option<&Retrial>,
    ) {
        let lane = &mut self.lanes[id];
        // Waiting for every newcomer's reads too, a busy lane would never be tried again.
        let waits = lane.jobs.is_empty() || retrial.is_some_and(|it| it.has_founded(id));
        lane.jobs.push_back(job);
        for (key, value) in writes {
            lane.keys.push(key);
            self.sieve |= 1 << mesh(KeyHash::of(&key));
            self.plan.insert(key, Planned { lane: id, value, picks_keys });
        }
        misses.retain(|key| {
            let entry = self.reads.entry(*key);
            let is_new = matches!(entry, Entry::Vacant(_));
            let waiting = entry.or_default();
            if waits && waiting.last() != Some(&id) {
                waiting.push(id);
                lane.awaited += 1;
            }
            is_new
        });
    }

    /// Puts a job behind a full lane, with the rest of the retrial that it came from.
    pub fn queue(&mut self, id: LaneId, job: Box<Job>, rest: Option<&mut Retrial>, now: Duration) {
        let lane = &mut self.lanes[id];
        lane.jobs.push_back(job);
        let mut since = None;
        if let Some(rest) = rest {
            // The rest may be thousands, and the lane is a few jobs.
            lane.jobs.drain(..).rev().for_each(|job| rest.jobs.push_front(job));
            swap(&mut lane.jobs, &mut rest.jobs);
            since = rest.full_since;
        }
        lane.full_since = lane.full_since.or(since).or(Some(now));
    }

    pub fn loaded(&mut self, key: &Key) {
        for id in self.reads.remove(key).unwrap_or_default() {
            let lane = &mut self.lanes[id];
            lane.awaited -= 1;
            if lane.awaited == 0 && !replace(&mut lane.is_due, true) {
                self.due.push_back(id);
            }
        }
    }

    /// Dissolves a lane whose reads are in.
    pub fn take_due(&mut self) -> Option<Retrial> {
        let id = std::iter::from_fn(|| self.due.pop_front()).find(|id| {
            // The retrial that founded it may have given it more reads since.
            self.lanes[*id].is_due = false;
            self.lanes[*id].awaited == 0
        })?;
        let Lane { jobs, window, keys, full_since, .. } = self.lanes.remove(id);
        for key in keys {
            if let Entry::Occupied(entry) = self.plan.entry(key)
                && entry.get().lane == id
            {
                entry.remove();
            }
        }
        // A large plan would fill it anyway.
        if self.plan.len() <= u128::BITS as usize {
            self.sieve = self.plan.keys().fold(0, |sieve, key| sieve | 1 << mesh(KeyHash::of(key)));
        }
        Some(Retrial { jobs, finished: 0, window, full_since, founded: SmallVec::new() })
    }
}
