//! A transaction inside the leader: a [`Parcel`] as it came, and a [`Job`] once it is checked.

use std::sync::Arc;
use std::time::Duration;

use alloy_consensus::Transaction as _;
use alloy_primitives::Address;
use bytes::Bytes;
use foldhash::HashMap;
use forewarn_evm::{Digests, Run};
use forewarn_protocol::cost::{Cost, Function, Tier};
use forewarn_protocol::{Cue, HINT_KEYS_MAX, Hint};
use forewarn_types::{Key, NodeId, Proof, Transaction, Value, briefly, prefetch};
use forewarn_warm::Warmth;

use crate::exchange::{Cause, Seat, Source};
use crate::forecast::{Ahead, Forecast};

/// Of a call's data, or of a cold code.
pub(crate) const PREFETCHED_BYTES_MAX: usize = 8 << 10;
/// Slow jobs that may wait for a thread, and that may be stuck.
pub(crate) const SLOW_QUEUED_MAX: usize = 32;
/// The longest that a stuck job may hold up other work.
pub(crate) const HOLD_UP_MAX: Duration = Duration::from_millis(250);

/// Where a transaction came from, and what it holds of the leader's bounded room.
#[derive(Clone, Debug)]
pub struct Label {
    pub(crate) source: Source,
    /// Its gateway's run, which its block will name.
    pub(crate) gateway: u64,
    /// The node whose share it will be: its gateway's, unless another has rehearsed it.
    pub(crate) checker: NodeId,
    /// Whose window its seat is in: at first, the sender that its follower named.
    pub(crate) sender: Address,
    pub(crate) seat: Seat,
    pub(crate) cost: Cost,
    /// The transaction's memory; its hint's, until it is warm; and its pack's.
    pub(crate) bytes: usize,
    pub(crate) hint_bytes: usize,
    pub(crate) pack_bytes: usize,
    /// The pool against whose room that pack counts.
    pub(crate) pack_pool: usize,
    /// Its hint's keys, which count against its follower's allowance while it is being warmed.
    pub(crate) charged: u32,
    /// The share of the preparers that it was given, and at what cost, until its first attempt.
    pub(crate) dispatched: Option<(usize, Cost)>,
    /// Its pack is as new as this block, or newer.
    pub(crate) seen_at: u64,
    /// When its present stage began.
    pub(crate) since: Duration,
    /// The executor remembers every write after this block for its sake, within a limit.
    pub(crate) pin: Option<u64>,
    /// It has waited for this nonce for as long as it may, so the same gap is now a refusal.
    pub(crate) overdue_for: Option<u64>,
}

impl Label {
    pub(crate) fn new(source: Source, sender: Address, seat: Seat, cost: Cost) -> Self {
        let (gateway, bytes, hint_bytes, pack_bytes, charged, dispatched, seen_at, since, pin) =
            Default::default();
        Self {
            source,
            gateway,
            checker: source.node,
            sender,
            seat,
            cost,
            bytes,
            hint_bytes,
            pack_bytes,
            pack_pool: 0,
            charged,
            dispatched,
            seen_at,
            since,
            pin,
            overdue_for: None,
        }
    }
}

pub struct Parcel {
    pub(crate) label: Label,
    pub(crate) function: Function,
    pub(crate) raw: Bytes,
    pub(crate) proof: Option<Proof>,
    pub(crate) hint: Hint,
    /// The transaction and its sender, if it has passed its checks and is queued again.
    pub(crate) checked: Option<Box<(Arc<Transaction>, Address)>>,
}

pub struct Job {
    pub(crate) label: Label,
    pub(crate) transaction: Arc<Transaction>,
    /// Copies of the transaction's, which the executor can reach sooner. The block takes the bytes.
    pub(crate) raw: Bytes,
    pub(crate) nonce: u64,
    pub(crate) sender: Address,
    pub(crate) tier: Tier,
    /// It is slow only by what other calls cost, or by its follower's word.
    pub(crate) is_guessed_slow: bool,
    pub(crate) forecast: Forecast,
    pub(crate) warmth: Warmth,
    pub(crate) digests: Digests,
    /// Keys that were read on its follower's word, and have yet to prove useful.
    pub(crate) hinted: u32,
    /// The codes that it needs, and does not keep.
    pub(crate) codes: u32,
    /// See [`forewarn_warm::Warmed::set_up`].
    pub(crate) set_up: Duration,
    pub(crate) slow: Option<Box<Slow>>,
    /// Times that it has waited: for reads of its own, and behind others' plans.
    pub(crate) stalls: u8,
    pub(crate) bounces: u8,
    /// The lanes that it has founded.
    pub(crate) founded: u8,
    /// When it was last given to the executor, a rival for its nonce had come before it.
    pub(crate) follows_rival: bool,
    /// The executor has begun to fetch its memory.
    pub(crate) is_near: bool,
}

/// What a job in [`Tier::Slow`] has besides.
#[derive(Default)]
pub(crate) struct Slow {
    pub rehearsals: u8,
    /// The CPU time of its longest rehearsal, or of its longest run on the executor.
    pub took: Duration,
    /// When its last rehearsal fell.
    pub stuck_since: Option<Duration>,
    /// The newest values that the leader has seen, for the next rehearsal.
    pub known: HashMap<Key, Value>,
}

impl Job {
    pub(crate) fn new(label: Label, transaction: Arc<Transaction>, sender: Address) -> Box<Self> {
        briefly(|| {
            Box::new(Self {
                tier: label.cost.tier(),
                is_guessed_slow: label.cost.tier() == Tier::Slow,
                label,
                raw: transaction.raw.clone(),
                nonce: transaction.nonce(),
                transaction,
                sender,
                forecast: Forecast::empty(),
                warmth: Warmth::Whole,
                digests: Digests::default(),
                hinted: 0,
                codes: 0,
                set_up: Duration::ZERO,
                slow: None,
                stalls: 0,
                bounces: 0,
                founded: 0,
                follows_rival: false,
                is_near: false,
            })
        })
    }

    #[cfg(test)]
    pub(crate) fn alone(transaction: Transaction, sender: Address) -> Box<Self> {
        let source = Source { node: 0, epoch: 0, ticket: 0 };
        let label = Label::new(source, sender, Seat::default(), Cost::PAYMENT);
        Self::new(label, transaction.into(), sender)
    }

    /// Chooses one of `followers` to rehearse it and then check it, and says what to tell that one.
    pub fn cue(&mut self, id: u64, timestamp: u64, followers: &[NodeId]) -> Option<(NodeId, Cue)> {
        let checker = self.pick_checker(id, followers)?;
        let slow = self.slow.get_or_insert_default();
        let values = match &self.forecast {
            Forecast::Slow(rehearsal) => {
                rehearsal.reads().iter().take(HINT_KEYS_MAX).cloned().collect()
            }
            _ => slow.known.iter().take(HINT_KEYS_MAX).map(|it| (*it.0, it.1.clone())).collect(),
        };
        Some((checker, Cue { id, raw: self.transaction.raw.clone(), timestamp, values }))
    }

    /// Its own gateway, if that is among the `followers`, and otherwise one by `lot`.
    pub fn pick_checker(&mut self, lot: u64, followers: &[NodeId]) -> Option<NodeId> {
        if !followers.contains(&self.label.checker) {
            self.label.checker = followers[(lot as usize).checked_rem(followers.len())?];
        }
        Some(self.label.checker)
    }

    /// Whether its turn may take the executor milliseconds.
    pub(crate) fn is_costly(&self) -> bool {
        let is_brief = |run: &Run| run.time_at_turn() <= Tier::Ordinary.time();
        self.tier != Tier::Ordinary
            && !matches!(&self.forecast, Forecast::Run(run) if is_brief(run))
    }

    pub(crate) fn is_too_long(&self) -> bool {
        self.slow.as_ref().is_some_and(|slow| slow.took >= HOLD_UP_MAX)
    }

    /// Why a slow job is dropped.
    pub(crate) fn slow_cause(&self) -> Cause {
        if self.is_too_long() { Cause::TooLong } else { Cause::Slow }
    }

    /// The memory of all that has been read and computed for it.
    pub(crate) fn pack_bytes(&self) -> usize {
        self.forecast.bytes() + self.digests.bytes()
    }

    /// Fetches what it points to. Another core wrote that, so each line is a slow miss.
    pub(crate) fn prefetch_parts(&self) {
        prefetch(&*self.transaction);
        match &self.forecast {
            Forecast::Run(run) => prefetch::<Run>(run),
            Forecast::Ahead(_, ahead) => prefetch::<Ahead>(ahead),
            _ => {}
        }
    }

    /// Fetches what those parts point to.
    pub(crate) fn prefetch_values(&self) {
        match &self.forecast {
            Forecast::Run(run) => run.prefetch(),
            Forecast::Ahead(_, ahead) => ahead.rehearsal.prefetch(),
            Forecast::Values(values) => {
                for (key, value) in values {
                    prefetch(key);
                    prefetch(value);
                }
                self.digests.prefetch();
                let input = self.transaction.envelope.input();
                prefetch(&input[..input.len().min(PREFETCHED_BYTES_MAX)]);
            }
            Forecast::Dropped | Forecast::Slow(_) => {}
        }
    }
}
