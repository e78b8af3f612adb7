//! One of a gateway's threads: it checks clients' transactions, and runs them ahead for their hints.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_evm::precheck;
use forewarn_store::Store;
use forewarn_types::{HintFault, Transaction};
use metrics::{Counter, counter};

use super::Chain;
use super::gateway::{OVERHEAD_BYTES, Shared, Waiting};
use crate::gateway::{Checked, Effects, Verdict};
use crate::protocol::{Hint, Weight, Wishes};
use crate::warm::{Order, Tier, Warmer, Warmth};

/// A transaction that has waited this long for a hinter goes without a hint: the leader can find the
/// keys itself. So a follower that is slow or flooded refuses nothing, and delays little.
const WAIT_MAX: Duration = Duration::from_millis(40);
/// Transactions that one hinter runs at once, by tier. Others go without a hint.
const IN_HAND_MAX: [usize; 2] = [2048, 32];

pub(super) enum Work {
    Check {
        raw: Bytes,
        client: Waiting,
        at: Instant,
    },
    Hint {
        ticket: u64,
        checked: Checked,
        at: Instant,
    },
    /// The gateway has something to send.
    Flush,
}

struct Tag {
    ticket: u64,
    checked: Checked,
    fault: Option<HintFault>,
}

pub(super) struct Hinter {
    shared: Arc<Shared>,
    tier: Tier,
    warmer: Warmer<Tag, Store>,
    hints: Vec<(u64, Hint)>,
    /// Transactions that wait in vain for a hint, under [`HintFault::Late`].
    late: VecDeque<(Instant, u64)>,
    skipped: Counter,
}

impl Hinter {
    pub fn new(shared: Arc<Shared>, tier: Tier) -> Self {
        let ledger = &shared.ledger;
        let warmer = Warmer::new(tier, ledger.spec(), &shared.programs, ledger.state().clone());
        let skipped = counter!("forewarn_hints_skipped_total");
        Self { shared, tier, warmer, hints: Vec::new(), late: VecDeque::new(), skipped }
    }

    /// Returns whether it needs another turn soon.
    pub fn turn(&mut self, batch: Vec<Work>) -> bool {
        let (shared, now) = (self.shared.clone(), Instant::now());
        let fault = shared.spoiler.fault(now);
        if !batch.is_empty() {
            self.take(batch, fault, now);
        }
        let old_state = shared.spoiler.old_state(fault, &shared.ledger);
        self.warmer.turn(&Chain { ledger: &shared.ledger, old_state }, |mut warmed| {
            if (warmed.warmth, self.tier) == (Warmth::OutOfTime, Tier::Ordinary) {
                let Tag { ticket, checked, .. } = warmed.tag;
                return shared.pools[1].push([Work::Hint { ticket, checked, at: now }]);
            }
            let mut proof = warmed.tag.checked.proof;
            shared.spoiler.spoil(warmed.tag.fault, &mut warmed, &mut proof, &shared.ledger);
            self.hints.push((warmed.tag.ticket, warmed.hint(proof)));
        });
        while let Some((_, ticket)) = self.late.pop_front_if(|(due, _)| *due <= now) {
            self.hints.push((ticket, Hint::default()));
        }
        if !self.hints.is_empty() {
            let (mut gateway, time) = (shared.gateway.lock(), shared.now());
            self.hints.drain(..).for_each(|(ticket, hint)| gateway.hinted(ticket, hint, time));
        }
        shared.flush() | (self.warmer.in_hand() > 0 || !self.late.is_empty())
    }

    fn take(&mut self, batch: Vec<Work>, fault: Option<HintFault>, now: Instant) {
        let (mut raws, mut clients, mut to_hint) = (Vec::new(), Vec::new(), Vec::new());
        let mut oldest = now;
        for work in batch {
            match work {
                Work::Check { raw, client, at } => {
                    raws.push(raw);
                    clients.push(client);
                    oldest = oldest.min(at);
                }
                Work::Hint { ticket, checked, at } => to_hint.push((ticket, checked, at)),
                Work::Flush => {}
            }
        }
        let (checked, mut effects) = (self.check(&raws), Effects::default());
        let mut gateway = self.shared.gateway.lock();
        let (wishes, time) = (gateway.wishes(), self.shared.now());
        let is_leader = gateway.leader().is_some_and(|(leader, _)| leader == self.shared.id);
        for (checked, client) in checked.into_iter().zip(clients) {
            match checked {
                Ok(checked) => gateway.submit(checked, client, time, &mut effects),
                Err(refused) => effects.verdicts.push((client, refused)),
            }
        }
        drop(gateway);
        effects.verdicts.into_iter().for_each(|(client, verdict)| client.tell(verdict));
        for (ticket, checked) in effects.to_hint {
            match Weight::of(&checked.transaction).is_large() {
                true => self.shared.pools[1].push([Work::Hint { ticket, checked, at: oldest }]),
                false => to_hint.push((ticket, checked, oldest)),
            }
        }
        // The leader's own gateway would only read everything twice.
        let wishes = Wishes { hints: wishes.hints && !is_leader, ..wishes };
        for (ticket, checked, at) in to_hint {
            self.start(Tag { ticket, checked, fault }, wishes, now - at.min(now), now);
        }
    }

    /// The gateway refuses only what is invalid in any state.
    fn check(&self, raws: &[Bytes]) -> Vec<Result<Checked, Verdict>> {
        if raws.is_empty() {
            return Vec::new();
        }
        let (spec, bytes) =
            (self.shared.ledger.spec(), raws.iter().map(|raw| raw.len() + OVERHEAD_BYTES));
        self.shared.unchecked_bytes.fetch_sub(bytes.sum(), Relaxed);
        let decoded: Vec<_> = Transaction::decode_all_submitted(raws, spec.chain_id)
            .map(|decoded| decoded.and_then(|it| precheck(spec, &it).map(|()| Arc::new(it))))
            .collect();
        let valid: Vec<_> = decoded.iter().flatten().map(|transaction| &**transaction).collect();
        let mut senders = Transaction::prove_senders(&valid).into_iter();
        let mut with_sender = |transaction| {
            let (sender, proof) = senders.next().expect("one for each valid transaction")?;
            Ok(Checked { transaction, sender, proof: Some(proof) })
        };
        let checked = decoded.into_iter().map(|decoded| decoded.and_then(&mut with_sender));
        checked.map(|checked| checked.map_err(|refusal| Verdict::Refused(refusal, 0))).collect()
    }

    fn start(&mut self, tag: Tag, wishes: Wishes, waited: Duration, now: Instant) {
        let is_behind =
            waited > WAIT_MAX || self.warmer.in_hand() >= IN_HAND_MAX[self.tier as usize];
        match tag.fault {
            Some(HintFault::Missing) => return self.hints.push((tag.ticket, Hint::default())),
            Some(HintFault::Late) => return self.late.push_back((now + WAIT_MAX, tag.ticket)),
            _ if !wishes.hints || is_behind => {
                self.skipped.increment(wishes.hints.into());
                let hint = Hint { proof: tag.checked.proof, ..Hint::default() };
                return self.hints.push((tag.ticket, hint));
            }
            _ => {}
        }
        self.warmer.start(Order {
            transaction: tag.checked.transaction.clone(),
            sender: tag.checked.sender,
            tag,
            hint: Hint::default(),
            heeds_funds: true,
            testify: wishes.witness_bits,
        });
    }
}
