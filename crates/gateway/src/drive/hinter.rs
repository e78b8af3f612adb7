//! One of a gateway's threads: it runs forwarded transactions ahead, for their hints.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use forewarn_check::Reads;
use forewarn_protocol::Hint;
use forewarn_protocol::cost::Tier;
use forewarn_store::Store;
use forewarn_types::HintFault;
use forewarn_warm::{Chain, Order, Progress, Warmer, Warmth};
use metrics::{Counter, counter};

use super::Shared;
use crate::Checked;

/// A hint that would take longer than this, and the leader's line, is not begun, since the leader would have
/// gone on without it. So a follower that is slow or flooded spends its time on forwarding and answering.
const WAIT_MAX: Duration = Duration::from_millis(40);
/// No block comes sooner with a transaction whose hint the leader did without.
const OVERTAKEN_AFTER: Duration = Duration::from_millis(15);
/// Transactions that a node's hinters run at once, by tier. A large one can take 2 MB. Others go without a hint.
const IN_HAND_MAX: [usize; 2] = [4096, 192];

pub(super) struct Wanted {
    pub ticket: u64,
    pub checked: Checked,
    pub since: Instant,
    /// The size of the leader's buckets, if it wants witnesses.
    pub testify: Option<u8>,
    /// The head before its first read. `None` if it may have been given values that are older still.
    pub read_since: Option<u64>,
    pub progress: Option<Box<Progress>>,
}

pub(super) struct Hinter {
    shared: Arc<Shared>,
    tier: Tier,
    warmer: Warmer<(Wanted, Instant), Store>,
    in_hand_max: usize,
    /// How long its last hint was in its hands.
    took: Duration,
    hints: Vec<(u64, Hint)>,
    reads: Vec<(u64, Reads)>,
    /// When it last pretended to lag.
    lagged_at: Option<Instant>,
    /// Transactions that wait in vain for a hint, under [`HintFault::Late`].
    late: VecDeque<(Instant, u64)>,
    skipped: Counter,
}

impl Hinter {
    pub fn new(shared: Arc<Shared>, tier: Tier, threads: usize) -> Self {
        let ledger = &shared.ledger;
        let mut warmer = Warmer::new(tier, ledger.spec(), &shared.lessons, ledger.state().clone());
        // Ordinary hinters spread their work by taking small batches.
        if tier != Tier::Ordinary {
            let shared = shared.clone();
            warmer.reader_mut().share_reads(move |errands| shared.errands.push(errands));
        }
        let skipped = counter!("forewarn_hints_skipped_total");
        let (took, hints, reads, lagged_at, late) = Default::default();
        let in_hand_max = IN_HAND_MAX[tier.pool()] / threads;
        Self { shared, tier, warmer, in_hand_max, took, hints, reads, lagged_at, late, skipped }
    }

    /// Returns how many it has in hand.
    pub fn turn(&mut self, batch: Vec<Wanted>) -> usize {
        let (shared, now) = (self.shared.clone(), Instant::now());
        let fault = shared.spoiler.fault(now);
        let head = shared.ledger.head_number();
        for wanted in batch {
            self.start(
                Wanted { read_since: wanted.read_since.min(Some(head)), ..wanted },
                fault,
                now,
            );
        }
        let old_state = shared.spoiler.old_state(fault, &shared.ledger);
        self.lagged_at = old_state.as_ref().map(|_| now).or(self.lagged_at);
        self.warmer.turn(&Chain { ledger: &shared.ledger, old_state }, |mut warmed| {
            let (Wanted { ticket, ref mut read_since, .. }, begun) = warmed.tag;
            read_since.take_if(|_| self.lagged_at >= Some(begun));
            let is_unfinished = matches!(warmed.warmth, Warmth::OutOfTime | Warmth::ColdCode);
            if is_unfinished && self.tier == Tier::Ordinary {
                let ((wanted, _), progress) = warmed.into_progress();
                let wanted = Wanted { progress: Some(Box::new(progress)), ..wanted };
                return shared.hinters[Tier::Large.pool()].push([wanted]);
            }
            self.took = now - begun;
            shared.spoiler.spoil(fault, &mut warmed, &shared.ledger);
            self.hints.push((ticket, warmed.hint()));
            let preimages = warmed.preimages();
            let reads = |since| (ticket, Reads::new(since, warmed.pack.into_values(), preimages));
            self.reads.extend(warmed.tag.0.read_since.map(reads));
        });
        while let Some((_, ticket)) = self.late.pop_front_if(|(due, _)| *due <= now) {
            self.hints.push((ticket, Hint::default()));
        }
        let has_outbox = !self.hints.is_empty() && {
            shared.with_gateway(|gateway, now, _| {
                self.reads.drain(..).for_each(|(ticket, reads)| gateway.keep_reads(ticket, reads));
                for (ticket, mut hint) in self.hints.drain(..) {
                    // Keys that the leader would ignore must not crowd witnesses off the link.
                    if hint.asks() > gateway.wishes().asks_max {
                        hint.strip();
                    }
                    gateway.hinted(ticket, hint, now);
                }
            });
            shared.flush()
        };
        if has_outbox {
            shared.flush_later();
        }
        self.warmer.in_hand() + self.late.len()
    }

    fn start(&mut self, mut wanted: Wanted, fault: Option<HintFault>, now: Instant) {
        let in_hand = self.warmer.in_hand();
        // With nothing in hand, its last hint's time says nothing of the next.
        let expected =
            now.saturating_duration_since(wanted.since) + self.took * in_hand.min(1) as u32;
        let line = Duration::from_millis(self.shared.line_ms.load(Relaxed).into());
        let is_moot =
            || now > wanted.since + OVERTAKEN_AFTER && !self.shared.needs_hint(wanted.ticket);
        match fault {
            Some(HintFault::Missing) => return self.hints.push((wanted.ticket, Hint::default())),
            Some(HintFault::Late) => return self.late.push_back((now + WAIT_MAX, wanted.ticket)),
            _ if expected > WAIT_MAX + line || in_hand >= self.in_hand_max || is_moot() => {
                self.skipped.increment(1);
                let cost = self.tier.cost_min();
                return self.hints.push((wanted.ticket, Hint { cost, ..Hint::default() }));
            }
            _ => {}
        }
        let progress = wanted.progress.take().map(|it| *it).unwrap_or_default();
        let order = Order {
            transaction: wanted.checked.transaction.clone(),
            sender: wanted.checked.sender,
            testify: wanted.testify,
            tag: (wanted, now),
            hint: Hint::default(),
            heeds_funds: true,
            reads_much_code: self.tier != Tier::Ordinary,
        };
        self.warmer.resume(order, progress);
    }
}
