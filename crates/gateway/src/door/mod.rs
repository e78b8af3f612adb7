//! What a gateway does with a call before it knows the sender. Recovering that costs ten times what a refusal does.
//!
//! The leader decides who is refused, by sender. The door keeps that from costing much:
//!
//! - It turns away at once what the leader would refuse anyway (`rations`).
//! - It holds the rest back while admitted payments wait for their hints, and clients take turns (`queue`).
//! - It remembers the senders of refused calls, for when they come again (`senders`).
//!
//! A call that it turns away has no copy, so that is always a refusal.

mod queue;
mod rations;
mod senders;

use std::hash::BuildHasher;
use std::time::Duration;

use alloy_primitives::{Address, B256};
use forewarn_protocol::Wishes;
use forewarn_protocol::room::has_room;
use forewarn_types::{Outline, Proof};
use metrics::{Counter, counter};

use self::queue::Queue;
use self::rations::Rations;
use self::senders::Senders;
use crate::{Batch, Checked};

/// Of the calls that wait, each with [`OVERHEAD_BYTES`] besides its transaction.
const BYTES_MAX: usize = 48 << 20;
const OVERHEAD_BYTES: usize = 384;
/// A burst may wait as long as the leader would pace it.
const PATIENCE: Duration = Duration::from_secs(2);
/// Amid refusals, waiting would only make one's own late.
const PATIENCE_PRESSED: Duration = Duration::from_millis(30);
const PRESSED_FOR: Duration = Duration::from_millis(500);
/// Hinters that have cores empty their queue several times as often.
const HINTS_WAIT_MAX: Duration = Duration::from_millis(5);
/// A leader with less work than this would soon idle, so nothing is rationed.
const LINE_MS_MIN: u16 = 10;
/// Most wallets stay below this nonce, and a busy sender soon leaves it behind.
const NONCES_OF_A_CROWD: u64 = 256;

/// One client's calls that look alike: in their selector, and the size of their gas limit and nonce.
/// Their address may be each payee's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Flow {
    client: u64,
    /// A hash, so that a client has only so many.
    kind: u8,
}

impl Flow {
    /// With the call's rank in it. All gateways let a busy sender's lowest nonces in first.
    pub fn of(client: u64, raw: &[u8]) -> (Self, u64) {
        let Some(Outline { nonce, gas_limit, selector, .. }) = Outline::of(raw) else {
            return (Self { client, kind: 0 }, 0);
        };
        let rank = if nonce < NONCES_OF_A_CROWD { 0 } else { nonce };
        let looks = (selector, gas_limit.leading_zeros(), rank.leading_zeros());
        let kind = foldhash::quality::FixedState::default().hash_one(looks) as u8;
        (Self { client, kind }, rank)
    }
}

/// What a gateway has to tell its door.
#[derive(Default)]
pub struct News {
    pub(crate) wishes: Wishes,
    /// Transactions of any gateway's.
    pub(crate) committed: usize,
    /// Calls that have ended in any way, while the leader was wary.
    pub(crate) ended: Vec<Flow>,
    /// Those that may come again, each with its flow if it was refused for load.
    pub(crate) refused: Vec<(Checked, Option<Flow>)>,
}

/// What is to be done with calls that have waited.
pub struct Turn<T> {
    /// In the order in which they came.
    pub to_check: Vec<T>,
    /// For [`crate::Gateway::turn_away`].
    pub late: Vec<T>,
}

pub struct Door<T> {
    queue: Queue<T>,
    rations: Rations,
    senders: Senders,
    is_wary: bool,
    /// A moment after the last refusal for load, the leader's or for waiting here.
    pressed_until: Duration,
    full: Counter,
    foreseen: Counter,
    late: Counter,
}

impl<T> Default for Door<T> {
    fn default() -> Self {
        let overloads = |cause| counter!("forewarn_overloads_total", "cause" => cause);
        Self {
            queue: Queue::default(),
            rations: Rations::default(),
            senders: Senders::default(),
            is_wary: false,
            pressed_until: Duration::ZERO,
            full: overloads("gateway_full"),
            foreseen: overloads("foreseen"),
            late: overloads("unchecked"),
        }
    }
}

impl<T> Door<T> {
    /// Queues a `call`, or gives it back for [`crate::Gateway::turn_away`].
    pub fn arrive(
        &mut self,
        (client, raw, batch): (u64, &[u8], Option<&Batch>),
        call: T,
        now: Duration,
    ) -> Result<(), T> {
        let ((flow, rank), bytes) = (Flow::of(client, raw), raw.len() + OVERHEAD_BYTES);
        if !has_room(self.queue.bytes(), bytes, BYTES_MAX) {
            self.full.increment(1);
            return Err(call);
        }
        if !self.rations.take(flow, batch, now) {
            self.foreseen.increment(1);
            return Err(call);
        }
        self.queue.push((flow, rank), (call, bytes), now);
        Ok(())
    }

    /// Takes at most `count_max` calls to check. Hints that were asked for have waited so long to be begun.
    pub fn turn(&mut self, count_max: usize, hints_wait: Duration, now: Duration) -> Turn<T> {
        let patience = if now < self.pressed_until { PATIENCE_PRESSED } else { PATIENCE };
        // A leader with no queue has time to read for itself, and more use for a payment than for a hint.
        let is_held = self.is_wary && hints_wait > HINTS_WAIT_MAX;
        // Taken first, so that a flow which is within its share outlasts a hold-up of the whole node.
        let to_check = self.queue.take(if is_held { 0 } else { count_max });
        let late = now.checked_sub(patience).map_or_else(Vec::new, |it| self.queue.take_older(it));
        if !late.is_empty() {
            self.late.increment(late.len() as u64);
            self.pressed_until = now + PRESSED_FOR;
        }
        Turn { to_check, late }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.bytes() == 0
    }

    /// Those of a transaction that was refused here lately.
    pub fn sender_of(&self, hash: &B256) -> Option<(Address, Option<Proof>)> {
        self.senders.get(hash)
    }

    pub fn hear(&mut self, News { wishes, committed, ended, refused }: News, now: Duration) {
        self.is_wary = wishes.is_wary;
        ended.into_iter().for_each(|flow| self.rations.end(flow));
        for (checked, flow) in refused {
            self.senders.put(&checked);
            if let Some(flow) = flow {
                self.rations.refuse(flow, checked.sender);
                self.pressed_until = now + PRESSED_FOR;
            }
        }
        self.rations.share_out(committed, now);
        if !wishes.is_wary || wishes.line_ms < LINE_MS_MIN {
            self.rations.clear();
        }
    }
}
