//! One transaction while it is being warmed.

use std::mem::{replace, take};
use std::time::Duration;

use foldhash::HashMap;
use forewarn_evm::{Digests, Inputs, Run, check_funds};
use forewarn_protocol::cost::{Cost, Tier};
use forewarn_state::Use;
use forewarn_types::{Key, Value, Witness, briefly};

use super::code::{self, Permit, is_code};
use super::common::Common;
use super::{Order, Pack, Setting, Tally, Warmed, Warmth, input_bytes_max};

/// Transactions that are scouted though they have a hint, which shows the cache what is in real use.
/// One with more keys reads mostly cold ones.
const SAMPLED_ONE_IN: u8 = 16;
const SAMPLED_KEYS_MAX: usize = 48;

/// The memory of an ordinary transaction's run, at most.
const RUN_BYTES_ORDINARY: usize = 128 << 10;

pub(crate) enum Phase {
    New,
    /// Only the sender's account is being read.
    Funds,
    Program(Box<Run>),
    Hinted,
    Scouting,
}

pub(crate) struct Draft<T> {
    pub order: Order<T>,
    pub usage: Use,
    pub setting: Option<Box<Setting>>,
    pub phase: Phase,
    /// Unless it is in [`Phase::Program`]: the values so far, and the keys of the level being read.
    /// Code that has been read is listed, but not kept.
    pub values: HashMap<Key, Value>,
    pub level: Vec<Key>,
    pub digests: Digests,
    /// The hint's, from when its keys are taken up until they are computed.
    pub inputs: Inputs,
    pub awaited: usize,
    pub permits: Vec<Permit>,
    pub failed: bool,
    pub has_met_cold_code: bool,
    pub passes: u8,
    /// The time of its last pass, and of recovering its authorities and loading its cold code.
    pub took: [Duration; 2],
    pub keys: Vec<Key>,
    /// The logs and code that its last pass made.
    pub output_bytes: usize,
    /// What was read on the hint's word, if it is scouted as well.
    pub hinted: Vec<Key>,
    pub tally: Tally,
    pub witnesses: Vec<Witness>,
}

impl<T> Draft<T> {
    pub fn new(order: Order<T>, usage: Use) -> Box<Self> {
        briefly(|| {
            Box::new(Self {
                order,
                usage,
                setting: None,
                phase: Phase::New,
                values: HashMap::default(),
                level: Vec::new(),
                digests: Digests::default(),
                inputs: Inputs::default(),
                awaited: 0,
                permits: Vec::new(),
                failed: false,
                has_met_cold_code: false,
                passes: 0,
                took: Default::default(),
                keys: Vec::new(),
                output_bytes: 0,
                hinted: Vec::new(),
                tally: Tally::default(),
                witnesses: Vec::new(),
            })
        })
    }

    /// As far as is known, with this much time besides a program's.
    pub fn cost(&self, time: Duration) -> Cost {
        let transaction = &self.order.transaction;
        let Phase::Program(run) = &self.phase else {
            let keys = self.values.len() + self.level.len();
            return Cost::measured(transaction, keys, self.output_bytes, time);
        };
        let tier = if run.bytes() > RUN_BYTES_ORDINARY { Tier::Large } else { Tier::Ordinary };
        let cost = Cost::measured(transaction, run.reads().len(), run.output_bytes(), time);
        cost.with_program(run.time_at_turn()).max(tier.cost_min())
    }

    /// Whether it is too large to be among payments, of which a thousand are under way at once.
    pub fn has_outgrown(&self, tier: Tier) -> bool {
        tier == Tier::Ordinary && self.cost(Duration::ZERO).tier() > tier
    }

    pub fn wanted(&self) -> std::ops::Range<usize> {
        match &self.phase {
            Phase::Program(run) => run.supplied()..run.reads().len(),
            _ => 0..self.level.len(),
        }
    }

    /// Supplies a program with those of its wanted values that are `given` to it alone, or are common.
    pub fn take_common(
        &mut self,
        common: &mut Common,
        given: &impl Fn(&T, &Key) -> Option<Value>,
        resident: impl Fn(&Key, Use) -> Option<Value>,
    ) {
        let Phase::Program(run) = &mut self.phase else { return };
        for index in run.supplied()..run.reads().len() {
            let (key, hash) = (&run.reads()[index].0, run.hashes()[index]);
            let common = || common.get(key, hash, || resident(key, self.usage)).cloned();
            if let Some(value) = given(&self.order.tag, key).or_else(common) {
                run.supply(index, value);
                self.awaited -= 1;
            }
        }
    }

    pub fn has_value(&self, index: usize) -> bool {
        matches!(&self.phase, Phase::Program(run) if run.is_supplied(index))
    }

    pub fn key(&self, index: usize) -> &Key {
        match &self.phase {
            Phase::Program(run) => &run.reads()[index].0,
            _ => &self.level[index],
        }
    }

    pub fn is_unfunded(&self) -> bool {
        let Order { transaction, sender, heeds_funds, .. } = &self.order;
        let key = Key::Account(*sender);
        let account = match &self.phase {
            Phase::Program(run) => run.get(&key),
            _ => self.values.get(&key),
        };
        let is_poor = |it: &Value| check_funds(transaction, *sender, it.account().balance).is_err();
        *heeds_funds && account.is_some_and(is_poor)
    }

    /// Goes on with the hint's keys, or else as a scout.
    pub fn do_without_program(&mut self) {
        if let Phase::Program(run) = replace(&mut self.phase, Phase::Scouting) {
            self.values.extend(run.reads()[..run.supplied()].iter().cloned());
        }
        let (keys, draw) = (self.order.hint.keys.len(), self.order.transaction.hash[0]);
        if keys > SAMPLED_KEYS_MAX || keys > 0 && !draw.is_multiple_of(SAMPLED_ONE_IN) {
            let Order { transaction, hint, .. } = &mut self.order;
            (self.phase, self.tally.hinted) = (Phase::Hinted, hint.asks());
            (self.level, self.inputs) = (take(&mut hint.keys), take(&mut hint.inputs));
            self.inputs.bytes.truncate(input_bytes_max(transaction, keys));
            self.values.reserve(self.level.len());
            self.level.retain(|key| !self.values.contains_key(key));
        }
    }

    pub fn finish(mut self, warmth: Warmth, cost: Cost) -> Warmed<T> {
        let unread = self.level.iter().filter(|key| !self.values.contains_key(*key));
        let codes = self.values.keys().chain(unread).filter(|key| is_code(key)).count() as u32;
        // The executor judges a hint by its reads of the pack, so an account's code counts with it.
        self.tally.hinted = self.tally.hinted.saturating_sub(code::forget(&mut self.values));
        let Order { tag, transaction, sender, hint, .. } = self.order;
        let pack = match self.phase {
            Phase::Program(run) => Pack::Run(run),
            _ => Pack::Values(self.values),
        };
        let Self { mut tally, keys, hinted, digests, witnesses, .. } = self;
        let needless = hinted.iter().filter(|key| !keys.contains(key)).count();
        tally.needless = tally.hinted.min(needless as u32);
        // A follower that lacks the program names about the keys that it reads.
        if let Pack::Run(run) = &pack {
            tally.hinted = hint.keys.len().saturating_sub(2 * run.reads().len()) as u32;
            tally.needless = tally.hinted;
        }
        Warmed {
            tag,
            transaction,
            sender,
            warmth,
            pack,
            digests,
            tally,
            cost,
            codes,
            set_up: self.took[1],
            keys,
            witnesses,
        }
    }
}
