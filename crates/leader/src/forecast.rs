//! What has been read and computed for a job before its turn. None of it stands until the executor confirms it.

use std::mem::take;

use foldhash::HashMap;
use forewarn_evm::{Rehearsal, Run};
use forewarn_protocol::cost::{Cost, Function};
use forewarn_types::{Key, KeyHash, Value};
use forewarn_warm::Pack;

/// A job's pack, and the one result that it may have.
#[derive(Default)]
pub(crate) enum Forecast {
    /// To save memory, or because it was stale.
    #[default]
    Dropped,
    Values(HashMap<Key, Value>),
    /// A program's run, which has its values.
    Run(Box<Run>),
    /// With a preparer's run of revm on them.
    Ahead(HashMap<Key, Value>, Box<Ahead>),
    /// A slow thread's run of revm.
    Slow(Box<Rehearsal>),
}

/// A rehearsal on a job's pack.
pub(crate) struct Ahead {
    pub rehearsal: Rehearsal,
    pub function: Function,
    /// Its values are as new as this block, or newer.
    pub seen_at: u64,
    /// What it cost, if no scout has measured that.
    pub cost: Option<Cost>,
}

impl From<Pack> for Forecast {
    fn from(pack: Pack) -> Self {
        match pack {
            Pack::Run(run) => Self::Run(run),
            Pack::Values(values) => Self::Values(values),
        }
    }
}

impl Forecast {
    /// For a job that makes its reads as it runs.
    pub fn empty() -> Self {
        Self::Values(HashMap::default())
    }

    /// A value of its pack.
    #[inline]
    pub fn get(&self, key: &Key) -> Option<&Value> {
        match self {
            Self::Run(run) => run.get(key),
            Self::Values(values) | Self::Ahead(values, _) => values.get(key),
            Self::Dropped | Self::Slow(_) => None,
        }
    }

    pub fn is_dropped(&self) -> bool {
        matches!(self, Self::Dropped)
    }

    /// A slow rehearsal stays: it took long, there are few, and all its reads are checked at its turn.
    pub fn drop_pack(&mut self) {
        if !matches!(self, Self::Slow(_)) {
            *self = Self::Dropped;
        }
    }

    /// A rehearsal is confirmed only once. This leaves the values.
    pub fn drop_rehearsal(&mut self) {
        *self = match take(self) {
            Self::Ahead(values, _) => Self::Values(values),
            Self::Slow(_) => Self::empty(),
            other => other,
        };
    }

    /// Roughly, of what [`Self::drop_pack`] frees.
    pub fn bytes(&self) -> usize {
        let of = |values: &HashMap<Key, Value>| values.capacity() * size_of::<(Key, Value)>();
        match self {
            Self::Run(run) => size_of::<Run>() + run.bytes(),
            Self::Values(values) => of(values),
            Self::Ahead(values, ahead) => of(values) + ahead.rehearsal.bytes(),
            Self::Dropped | Self::Slow(_) => 0,
        }
    }

    /// Shows `visit` the hashes of the keys that its job is likely to read.
    #[inline(always)]
    pub fn each_hash(&self, mut visit: impl FnMut(KeyHash)) {
        match self {
            Self::Run(run) => run.hashes().iter().for_each(|hash| visit(*hash)),
            Self::Ahead(_, ahead) => {
                ahead.rehearsal.reads().iter().for_each(|it| visit(KeyHash::of(&it.0)));
            }
            Self::Values(values) => values.keys().for_each(|key| visit(KeyHash::of(key))),
            Self::Dropped | Self::Slow(_) => {}
        }
    }
}
