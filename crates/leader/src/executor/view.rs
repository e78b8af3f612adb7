//! What one attempt of one job is allowed to see.

use std::time::Duration;

use alloy_primitives::B256;
use forewarn_evm::{Digests, StateView, Unavailable};
use forewarn_protocol::HINT_KEYS_MAX;
use forewarn_types::{Key, KeyHash, Value, prefetch};
use forewarn_warm::Budget;

use super::lanes::{LaneId, Lanes, Planned};
use super::pending::Pending;
use crate::ExecutorHost;
use crate::forecast::Forecast;
use crate::job::PREFETCHED_BYTES_MAX;

/// A checker is left to find so many of a job's keys by itself, which it may have to do one at a time.
pub(crate) const UNTOLD_READS_MAX: u32 = 64;

/// What an attempt does about a cold key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OnMiss {
    Stop,
    /// Takes it to be absent and goes on, to learn what else it needs.
    Guess,
    /// Waits for the disk.
    Block,
}

/// What an attempt met.
#[derive(Default)]
pub(crate) struct Trace {
    pub misses: Vec<Key>,
    /// The first lane whose plan it read.
    pub lane: Option<LaneId>,
    /// Its reads of keys that are in the job's pack.
    pub packed_reads: u32,
    /// Its reads of other keys.
    pub stray_reads: u32,
    /// Those of both kinds after the first [`UNTOLD_READS_MAX`], and their code.
    pub later_keys: Vec<Key>,
    /// Whether it read a planned value that is known to pick keys.
    pub has_picked: bool,
    pub is_out_of_time: bool,
    /// A read that it waited for, or a block's hash.
    pub has_failed: bool,
}

impl Trace {
    pub fn clear(&mut self) {
        self.misses.clear();
        *self = Self { misses: std::mem::take(&mut self.misses), ..Self::default() };
    }

    /// Whether it read a plan only in passing, as one that adds to a total does: the values picked
    /// none of its keys, and are not known to pick any other job's.
    pub fn may_pass_lane(&self) -> bool {
        self.lane.is_some() && self.misses.is_empty() && self.stray_reads == 0 && !self.has_picked
    }

    /// Whether the attempt saw no guess and no plan, so that its result may stand.
    pub fn is_real(&self) -> bool {
        self.misses.is_empty() && self.lane.is_none()
    }
}

pub(crate) struct View<'a, H> {
    pub lanes: Option<&'a Lanes>,
    pub pending: &'a Pending,
    /// Whether `pending` has every write that is newer than the job's values.
    pub is_fresh: bool,
    pub pack: Option<&'a Forecast>,
    pub digests: &'a mut Digests,
    pub host: &'a mut H,
    pub on_miss: OnMiss,
    pub budget: Budget,
    /// In a lull: it ends as soon as another transaction arrives, and begins no step that is longer
    /// than this.
    pub yields: Option<Duration>,
    pub is_stuck: bool,
    /// Another core has just read code for it, and each jump there would be a miss.
    pub has_cold_code: bool,
    pub trace: &'a mut Trace,
}

impl<'a, H: ExecutorHost> View<'a, H> {
    /// The key's value, if it is planned or may have changed since the job was warmed.
    #[inline(always)]
    fn newest(&mut self, key: &Key, hash: KeyHash) -> Option<&'a Value> {
        if let Some(Planned { lane, value, picks_keys }) =
            self.lanes.and_then(|lanes| lanes.planned(key, hash))
        {
            self.trace.lane.get_or_insert(*lane);
            self.trace.has_picked |= picks_keys;
            return Some(value);
        }
        self.pending.get(key, hash)
    }

    #[inline(never)]
    fn committed(&mut self, key: &Key) -> Result<Value, Unavailable> {
        if self.on_miss == OnMiss::Block {
            self.time_left().filter(|left| !left.is_zero()).ok_or(Unavailable)?;
            let value = self.host.load(key);
            self.trace.has_failed |= value.is_none();
            return value.ok_or(Unavailable);
        }
        let value = self.host.resident(key);
        if let Some(Value::Code(code)) = value.as_ref().filter(|_| self.has_cold_code) {
            prefetch(&code.bytes_slice()[..code.len().min(PREFETCHED_BYTES_MAX)]);
        }
        value.ok_or_else(|| {
            self.trace.misses.push(*key);
            Unavailable
        })
    }

    #[inline]
    pub fn get_with(&mut self, pack: Option<&Forecast>, key: &Key) -> Result<Value, Unavailable> {
        let hash = KeyHash::of(key);
        let packed = pack.and_then(|pack| pack.get(key));
        self.trace.packed_reads += u32::from(packed.is_some());
        // No pack keeps code, and the account that picks it has been counted.
        self.trace.stray_reads += u32::from(packed.is_none() && !matches!(key, Key::Code(_)));
        if self.trace.packed_reads + self.trace.stray_reads > UNTOLD_READS_MAX {
            self.trace.later_keys.push(*key);
        }
        if let Some(value) = self.newest(key, hash).or(packed.filter(|_| self.is_fresh)) {
            return Ok(value.clone());
        }
        let may_guess = self.on_miss == OnMiss::Guess && self.trace.misses.len() < HINT_KEYS_MAX;
        self.committed(key).or_else(|cold| if may_guess { Ok(Value::Absent) } else { Err(cold) })
    }
}

impl<H: ExecutorHost> StateView for View<'_, H> {
    #[inline]
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.get_with(self.pack, key)
    }

    #[inline]
    fn changed(&mut self, key: &Key, seen: &Value) -> Result<Option<Value>, Unavailable> {
        self.changed_by_hash(key, KeyHash::of(key), seen)
    }

    #[inline(always)]
    fn changed_by_hash(
        &mut self,
        key: &Key,
        hash: KeyHash,
        seen: &Value,
    ) -> Result<Option<Value>, Unavailable> {
        // The key is the code's hash, and code is never removed.
        if matches!(seen, Value::Code(_)) {
            return Ok(None);
        }
        match self.newest(key, hash) {
            Some(value) => Ok((value != seen).then(|| value.clone())),
            None if self.is_fresh => Ok(None),
            None => Ok(Some(self.committed(key)?).filter(|value| value != seen)),
        }
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        let hash = self.host.block_hash(number);
        self.trace.has_failed |= hash.is_none();
        hash.ok_or(Unavailable)
    }

    fn time_left(&mut self) -> Option<Duration> {
        let left = match self.yields {
            Some(_) if self.host.has_arrivals() => Duration::ZERO,
            Some(step_max) => self.budget.left(self.host.now_in_run()).min(step_max),
            // Waiting for the disk holds up other work too.
            None if self.is_stuck => self.budget.left(self.host.now_in_run()),
            None => self.budget.left(self.host.cpu_time()),
        };
        self.trace.is_out_of_time |= left.is_zero();
        Some(left)
    }

    fn has_guessed(&self) -> bool {
        !self.trace.misses.is_empty()
    }

    fn digests(&mut self) -> Option<&mut Digests> {
        Some(self.digests)
    }
}
