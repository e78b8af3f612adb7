//! One node's gateway, cache and hinter, and the clients that use them.

use std::cell::RefCell;
use std::mem::take;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_block::Block;
use forewarn_evm::Programs;
use forewarn_ledger::testing::SPEC;
use forewarn_pipeline::gateway::{Checked as Valid, Client, Effects, Gateway, Verdict, Wait};
use forewarn_pipeline::protocol::{Downward, Hint, Upward};
use forewarn_pipeline::warm::{Order, Surroundings, Tier, Warmer, Warmth};
use forewarn_state::{Simulated, State};
use forewarn_types::{BlockEnv, NodeId, Position};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::books::Submission;
use super::workload::{NONCES, WORKLOAD};
use super::{Books, Load, Replica, pipeline_time};
use crate::checkers::Checked;

/// Small enough that most values are cold.
const CACHE_BYTES: usize = 4 << 10;
pub(super) const BUCKET_BITS: u8 = 3;

pub struct Station {
    gateway: Gateway<Caller>,
    warmer: Warmer<(u64, Valid), Simulated>,
    pub(super) state: State<Simulated>,
    pub(super) programs: Programs,
    effects: Effects<Caller>,
    /// The transactions whose hashes it has given out, and that its gateway still keeps.
    hashed: Vec<Submission>,
}

struct Caller {
    submission: Submission,
    wait: Wait,
}

impl Client for Caller {
    fn wait(&self) -> Wait {
        self.wait
    }

    fn has_gone(&self) -> bool {
        false
    }
}

/// A warmer's surroundings.
pub(super) struct Chain<'a> {
    replica: &'a Replica,
    load: Load,
    cpu_time: RefCell<(Duration, SmallRng)>,
}

impl<'a> Chain<'a> {
    pub fn new(replica: &'a Replica, load: Load, rng: &mut SmallRng) -> Self {
        Self { replica, load, cpu_time: (Duration::ZERO, SmallRng::from_rng(rng)).into() }
    }
}

impl Surroundings for Chain<'_> {
    fn env(&self) -> BlockEnv {
        BlockEnv { number: self.replica.head().number() + 1, ..self.replica.head().env() }
    }

    fn block_hash(&self, number: u64) -> Option<B256> {
        self.replica.hash(number).ok()
    }

    fn cpu_time(&self) -> Duration {
        let (time, rng) = &mut *self.cpu_time.borrow_mut();
        *time += self.load.tick(rng);
        *time
    }
}

impl Station {
    pub fn new(boot: u64) -> Self {
        let entries = WORKLOAD.state.0.clone();
        let state = State::simulated(entries, CACHE_BYTES, BUCKET_BITS, boot);
        let programs = Programs::new(&SPEC);
        let warmer = Warmer::new(Tier::Ordinary, &SPEC, &programs, state.clone());
        Self {
            gateway: Gateway::new(boot),
            warmer,
            state,
            programs,
            effects: Effects::default(),
            hashed: Vec::new(),
        }
    }

    /// Clients know the committed nonce, but resubmit, run ahead, and race themselves. In a lull
    /// they only resubmit, so that a leader deposed then has no block to hold its refusals back.
    pub fn submit(&mut self, now_ms: u64, load: Load, books: &mut Books, rng: &mut SmallRng) {
        let sender = WORKLOAD.senders.choose(rng).expect("there are senders");
        let lead = *[-1, 0, 0, 0, 0, 1, 1, 2].choose(rng).expect("there are options");
        let lead = if now_ms % 4_000 > 2_500 { i64::MIN } else { lead };
        let nonce = books.nonce(sender.address).saturating_add_signed(lead).min(NONCES - 1);
        let is_burst = lead >= 0 && rng.random_ratio(1, 8);
        let count = if is_burst { rng.random_range(1..=load.burst_max) } else { 1 };
        for rivals in sender.transactions[nonce as usize..].iter().take(count as usize) {
            let kind = *[0, 0, 0, 1, 1, 2].choose(rng).expect("there are options");
            self.send(rivals[kind].clone(), now_ms, books, rng);
        }
    }

    pub fn send(&mut self, checked: Valid, now_ms: u64, books: &mut Books, rng: &mut SmallRng) {
        let submission = books.submit(&checked);
        let wait = if rng.random() { Wait::Accepted } else { Wait::Receipt };
        let caller = Caller { submission, wait };
        self.gateway.submit(checked, caller, pipeline_time(now_ms), &mut self.effects);
    }

    /// Ends some reads, makes hints, good and bad, and returns the messages that are due.
    pub fn tick(
        &mut self,
        now_ms: u64,
        replica: &Replica,
        load: Load,
        rng: &mut SmallRng,
    ) -> Vec<(NodeId, Upward)> {
        for (ticket, checked) in take(&mut self.effects.to_hint) {
            if rng.random_ratio(1, 4) {
                self.gateway.hinted(ticket, Hint::default(), pipeline_time(now_ms));
                continue;
            }
            self.warmer.start(Order {
                transaction: checked.transaction.clone(),
                sender: checked.sender,
                tag: (ticket, checked),
                hint: Hint::default(),
                heeds_funds: true,
                testify: rng.random::<bool>().then_some(BUCKET_BITS),
            });
        }
        for _ in 0..3 {
            self.state.store().end_reads(|| rng.random_bool(0.8));
            self.warmer.turn(&Chain::new(replica, load, rng), |mut warmed| {
                let mut proof = warmed.tag.1.proof;
                match rng.random_range(0..16) {
                    0 | 1 => warmed.keys = WORKLOAD.keys.sample(rng, 8).copied().collect(),
                    2 | 3 => {
                        warmed.witnesses.iter_mut().for_each(|it| *it = it.falsified(rng.random()))
                    }
                    4 => warmed.warmth = Warmth::Unfunded,
                    5 => proof.iter_mut().for_each(|proof| proof.0[95] ^= 1),
                    _ => {}
                }
                self.gateway.hinted(warmed.tag.0, warmed.hint(proof), pipeline_time(now_ms));
            });
        }
        std::iter::from_fn(|| self.gateway.take_upward(pipeline_time(now_ms))).collect()
    }

    pub fn hear(&mut self, from: NodeId, message: Downward, now_ms: u64) {
        self.gateway.hear(from, message, pipeline_time(now_ms), &mut self.effects);
    }

    pub fn is_empty(&self) -> bool {
        self.gateway.is_empty()
    }

    pub fn link_broke(&mut self, peer: NodeId) {
        self.gateway.link_broke(peer);
    }

    pub fn apply(&mut self, index: u64, block: &std::sync::Arc<Block>) {
        let position = Position { index, block: block.number() };
        self.state.apply(position, &block.writes, &[]).expect("memory does not fail");
        self.gateway.applied(block, &mut self.effects);
    }

    /// Judges what clients have been told since the last call.
    pub fn check_verdicts(&mut self, books: &mut Books, now_ms: u64) -> Checked {
        self.effects.verdicts.drain(..).try_for_each(|(caller, verdict)| match verdict {
            Verdict::Refused(refusal, _) => books.check_refusal(&caller.submission, &refusal),
            Verdict::Included(block, index) => {
                books.check_receipt(&caller.submission, &block, index)
            }
            Verdict::Held => {
                books.holds += 1;
                self.hashed.push(caller.submission);
                Ok(())
            }
        })?;
        let let_go = self.hashed.extract_if(.., |it| !self.gateway.keeps(&it.transaction.hash));
        { let_go }.try_for_each(|submission| books.check_let_go(&submission, now_ms))
    }
}
