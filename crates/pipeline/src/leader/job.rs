//! A transaction inside the leader: a [`Parcel`] as it came, and a [`Job`] once it is checked.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::Address;
use bytes::Bytes;
use foldhash::HashMap;
use forewarn_evm::Rehearsal;
use forewarn_types::{Key, NodeId, Transaction, Value, prefetch};

use super::admission::Admitted;
use crate::protocol::{Hint, Weight};
use crate::warm::{Pack, Tier, Warmth};

/// Where a transaction came from, and what it holds of the leader's bounded room.
#[derive(Debug)]
pub struct Label {
    pub(super) node: NodeId,
    /// Names its gateway's round. See [`super::origins`].
    pub(super) epoch: u64,
    pub(super) admitted: Admitted,
    /// The transaction's memory; its hint's, until it is warm; and its pack's.
    pub(super) bytes: usize,
    pub(super) hint_bytes: usize,
    pub(super) pack_bytes: usize,
    /// Its hint's keys, which count against its follower's allowance while it is being warmed.
    pub(super) charged: u32,
    /// What it takes of the window between the fair queue and its first attempt.
    pub(super) window: Option<Weight>,
    /// Its pack is as new as this block, or newer.
    pub(super) seen_at: u64,
    /// When its present stage began.
    pub(super) since: Duration,
    /// The executor remembers every write after this block for its sake, within a limit.
    pub(super) pin: Option<u64>,
}

impl Label {
    pub(super) fn new(node: NodeId, epoch: u64, admitted: Admitted) -> Self {
        let (bytes, hint_bytes, pack_bytes, window, seen_at, since, pin) = Default::default();
        Self {
            node,
            epoch,
            admitted,
            bytes,
            hint_bytes,
            pack_bytes,
            charged: 0,
            window,
            seen_at,
            since,
            pin,
        }
    }
}

pub struct Parcel {
    pub(super) label: Label,
    pub(super) raw: Bytes,
    pub(super) hint: Hint,
}

pub struct Job {
    pub(super) label: Label,
    pub(super) transaction: Arc<Transaction>,
    pub(super) sender: Address,
    pub(super) tier: Tier,
    /// `None` once it has been dropped to save memory.
    pub(super) pack: Option<Pack>,
    pub(super) warmth: Warmth,
    /// Keys that were read on its follower's word, and have yet to prove useful.
    pub(super) hinted: u32,
    pub(super) slow: Option<Box<Slow>>,
    /// Times that it has waited: for reads of its own, and behind others' plans.
    pub(super) stalls: u8,
    pub(super) bounces: u8,
    /// Its gateway has been told that it is held.
    pub(super) is_announced: bool,
    /// It has waited for this nonce for as long as it may, so the same gap is now a refusal.
    pub(super) overdue_for: Option<u64>,
    /// It has outrun the ordinary tier, and weighs more than its gas says.
    pub(super) is_reweighed: bool,
}

/// What a job in [`Tier::Slow`] has besides.
#[derive(Default)]
pub(super) struct Slow {
    pub rehearsals: u8,
    pub awaits_lull: bool,
    /// The newest values that the leader has seen, for the next rehearsal.
    pub known: HashMap<Key, Value>,
    pub rehearsal: Option<Rehearsal>,
}

impl Job {
    pub(super) fn new(label: Label, transaction: Arc<Transaction>, sender: Address) -> Box<Self> {
        let tier =
            if label.admitted.offer.weight.is_large() { Tier::Large } else { Tier::Ordinary };
        Box::new(Self {
            label,
            transaction,
            sender,
            tier,
            pack: Some(Pack::default()),
            warmth: Warmth::Whole,
            hinted: 0,
            slow: None,
            stalls: 0,
            bounces: 0,
            is_announced: false,
            overdue_for: None,
            is_reweighed: false,
        })
    }

    /// Whether its turn may take the executor milliseconds.
    pub(super) fn is_costly(&self) -> bool {
        self.tier != Tier::Ordinary && !matches!(self.pack, Some(Pack::Run(_)))
    }

    /// Another core wrote it, so each line of it is a slow miss.
    pub(crate) fn prefetch(&self) {
        prefetch(&*self.transaction);
        if let Some(Pack::Run(run)) = &self.pack {
            run.prefetch();
        }
    }
}
