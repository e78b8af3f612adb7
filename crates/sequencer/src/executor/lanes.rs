//! Lanes: candidates that wait for reads in a fixed order, because each one's keys depend on the
//! writes of those before it.
//!
//! When a hot value picks the cold slot, retrying in any order sends every candidate to the same
//! missing slot, and one disk read serves one transaction. A lane instead keeps each scout's
//! writes as a *plan*. The next candidate that reads a planned key is scouted on top of the plan,
//! finds its own slot, and joins the lane, so the reads of a whole lane overlap. Candidates that
//! read nothing planned pass by.
//!
//! A plan only chooses what to read and in which order to try. A wrong one costs time.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use forewarn_types::{Key, Value, Write};

use super::{Candidate, Ticket};

/// How many candidates a plan may cover. It shrinks while plans fail, since each failure wastes
/// the reads of everyone behind, and grows while they hold.
const DEPTH_MIN: usize = 2;
const DEPTH_FIRST: usize = 128;
const DEPTH_MAX: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct LaneId(u64);

struct Planned<T> {
    candidate: Candidate<T>,
    ticket: Ticket,
    written: Vec<Key>,
}

struct Lane<T> {
    planned: VecDeque<Planned<T>>,
    /// Behind the plan's depth. They have started no read.
    unplanned: VecDeque<Candidate<T>>,
    depth: usize,
    /// Candidates that reached the front since the plan was last made.
    progress: usize,
}

/// The last planned write of a key.
struct Plan {
    value: Value,
    lane: LaneId,
    writer: Ticket,
}

pub(super) struct Lanes<T> {
    lanes: HashMap<LaneId, Lane<T>>,
    plans: HashMap<Key, Plan>,
    loading: HashSet<Ticket>,
    /// Every lane is here or in `blocked`.
    runnable: VecDeque<LaneId>,
    /// Lanes by the ticket that their front waits for.
    blocked: HashMap<Ticket, LaneId>,
    founded: u64,
}

impl<T> Default for Lanes<T> {
    fn default() -> Self {
        Self {
            lanes: HashMap::default(),
            plans: HashMap::default(),
            loading: HashSet::default(),
            runnable: VecDeque::new(),
            blocked: HashMap::default(),
            founded: 0,
        }
    }
}

impl<T> Lanes<T> {
    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    pub fn planned(&self, key: &Key) -> Option<(LaneId, &Value)> {
        self.plans.get(key).map(|plan| (plan.lane, &plan.value))
    }

    pub fn found(&mut self) -> LaneId {
        self.founded += 1;
        let id = LaneId(self.founded);
        let lane = Lane {
            planned: VecDeque::new(),
            unplanned: VecDeque::new(),
            depth: DEPTH_FIRST,
            progress: 0,
        };
        self.lanes.insert(id, lane);
        self.runnable.push_back(id);
        id
    }

    /// Joins lanes that one candidate depends on. They share no planned key, so either may go
    /// first.
    pub fn merge(&mut self, ids: &[LaneId]) -> Option<LaneId> {
        let into = *ids.iter().max_by_key(|id| self.lanes[id].planned.len())?;
        for id in ids.iter().filter(|id| **id != into) {
            let mut absorbed = self.lanes.remove(id).expect("plans name live lanes");
            for key in absorbed.planned.iter().flat_map(|member| &member.written) {
                if let Some(plan) = self.plans.get_mut(key).filter(|plan| plan.lane == *id) {
                    plan.lane = into;
                }
            }
            let lane = self.lane(into);
            lane.planned.append(&mut absorbed.planned);
            lane.unplanned.append(&mut absorbed.unplanned);
        }
        Some(into)
    }

    pub fn has_room_in_plan(&self, id: LaneId) -> bool {
        let lane = &self.lanes[&id];
        lane.unplanned.is_empty() && lane.planned.len() < lane.depth
    }

    /// How long the lane's front has stood in it.
    pub fn delay(&self, id: LaneId, now: Duration) -> Duration {
        let lane = &self.lanes[&id];
        let front = lane.planned.front().map(|member| &member.candidate).or(lane.unplanned.front());
        front
            .and_then(|candidate| candidate.laned_at)
            .map_or(Duration::ZERO, |at| now.saturating_sub(at))
    }

    /// Adds a scouted candidate. If it missed a key, it waits for `ticket`.
    pub fn push_planned(
        &mut self,
        id: LaneId,
        candidate: Candidate<T>,
        ticket: Ticket,
        writes: Vec<Write>,
    ) {
        if candidate.missed.is_some() {
            self.loading.insert(ticket);
        }
        let written = writes.iter().map(|write| write.key).collect();
        for write in writes {
            self.plans.insert(write.key, Plan { value: write.new, lane: id, writer: ticket });
        }
        self.lane(id).planned.push_back(Planned { candidate, ticket, written });
    }

    pub fn push_unplanned(&mut self, id: LaneId, mut candidate: Candidate<T>) {
        candidate.missed = None;
        self.lane(id).unplanned.push_back(candidate);
    }

    pub fn loaded(&mut self, ticket: Ticket) {
        self.loading.remove(&ticket);
        self.runnable.extend(self.blocked.remove(&ticket));
    }

    /// Takes the front of a lane whose reads are in. The lane lives until the next call.
    pub fn pop_front(&mut self) -> Option<(LaneId, Candidate<T>)> {
        while let Some(&id) = self.runnable.front() {
            if let Some(lane) = self.lanes.get_mut(&id) {
                if let Some(member) =
                    lane.planned.pop_front_if(|front| !self.loading.contains(&front.ticket))
                {
                    lane.progress += 1;
                    return Some((id, forget(&mut self.plans, member)));
                } else if let Some(front) = lane.planned.front() {
                    self.blocked.insert(front.ticket, id);
                } else if let Some(candidate) = lane.unplanned.pop_front() {
                    return Some((id, candidate));
                } else {
                    self.lanes.remove(&id);
                }
            }
            self.runnable.pop_front();
        }
        None
    }

    /// Drops a lane's plan after its front missed, and returns the candidates to scout again.
    ///
    /// The miss was `foreseen` if the plan was right as far as it went: the front needed what was
    /// read for it, and that led to another cold key.
    pub fn unplan(&mut self, id: LaneId, foreseen: bool) -> Vec<Candidate<T>> {
        let lane = self.lanes.get_mut(&id).expect("the lane of the last front");
        let depth = if foreseen {
            lane.depth * 2
        } else {
            (lane.depth / 2).max(2 * lane.progress.saturating_sub(1))
        };
        lane.depth = depth.clamp(DEPTH_MIN, DEPTH_MAX);
        lane.progress = 0;
        while let Some(member) = lane.planned.pop_back() {
            let mut candidate = forget(&mut self.plans, member);
            if lane.planned.len() + 1 >= lane.depth {
                candidate.missed = None;
            }
            lane.unplanned.push_front(candidate);
        }
        let count = lane.unplanned.len().min(lane.depth - 1);
        lane.unplanned.drain(..count).collect()
    }

    fn lane(&mut self, id: LaneId) -> &mut Lane<T> {
        self.lanes.get_mut(&id).expect("a live lane")
    }
}

/// Takes a member's writes out of the plans, unless a later member has replaced them.
fn forget<T>(plans: &mut HashMap<Key, Plan>, member: Planned<T>) -> Candidate<T> {
    for key in member.written {
        if let Entry::Occupied(plan) = plans.entry(key)
            && plan.get().writer == member.ticket
        {
            plan.remove();
        }
    }
    member.candidate
}
