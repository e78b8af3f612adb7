//! The one way to read a transaction's values before its turn, on a follower and on the leader.
//!
//! All keys that are known are read at once, for a whole batch, and then the keys that those values
//! pick. A program gives them exactly. Without one they come from the hint, or from a [`scout`].
//! Values may be from different blocks, so what is computed here is a forecast.

mod code;
mod scout;

use std::mem::{replace, take};
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256};
use foldhash::{HashMap, HashSet};
use forewarn_disk::Priority;
use forewarn_evm::{
    Checks, Digests, Executed, Inputs, Machine, Programs, Run, Runner, Stage, TOGETHER, check_funds,
};
use forewarn_state::{Backing, Loaded, Reader, Source, State, Use, Want};
use forewarn_types::{BlockEnv, ChainSpec, Key, Transaction, Value, Witness, prefetch};
use slab::Slab;

use self::code::{Gate, Permit, note};
pub(crate) use self::code::{are_many as are_many_codes, is_code};
use self::scout::Pass;
use crate::cost::{Cost, Costs, Function, Tier};
use crate::leader::{Falls, Tries};
use crate::protocol::{HINT_KEYS_MAX, HINT_WITNESS_BYTES_MAX, Hint};

/// Transactions that are scouted though they have a hint, which shows the cache what is in real use.
/// One with more keys reads mostly cold ones.
const SAMPLED_ONE_IN: u8 = 16;
const SAMPLED_KEYS_MAX: usize = 48;

/// No program is learnt from a transaction with more keys than a path may read.
const TEACHING_KEYS_MAX: usize = 512;

/// The memory of an ordinary transaction's run, at most.
const RUN_BYTES_ORDINARY: usize = 128 << 10;

/// What recovering an EIP-7702 authority takes, at worst.
const AUTHORITY_TIME: Duration = Duration::from_micros(40);

/// What a hint may ask the leader to hash: about a tenth of what its keys and its transaction cost.
fn input_bytes_max(transaction: &Transaction, keys: usize) -> usize {
    128 * keys + 4 * transaction.raw.len()
}

/// What a node has learnt from the transactions that it has run. It serves it as leader too.
#[derive(Clone)]
pub struct Lessons {
    pub programs: Programs,
    pub costs: Costs,
    pub falls: Falls,
    pub tries: Tries,
    /// Makes the machine of each thread that runs transactions.
    pub machine: fn(&ChainSpec) -> Machine,
}

impl Lessons {
    pub fn new(programs: Programs) -> Self {
        let (costs, falls, tries) = Default::default();
        Self { programs, costs, falls, tries, machine: Machine::quick }
    }
}

/// A limit on a thread's CPU time, from when it is first asked.
pub(crate) struct Budget {
    limit: Duration,
    end: Option<Duration>,
}

impl Budget {
    pub fn new(limit: Duration) -> Self {
        Self { limit, end: None }
    }

    pub fn left(&mut self, cpu_time: Duration) -> Duration {
        self.end.get_or_insert(cpu_time + self.limit).saturating_sub(cpu_time)
    }

    pub fn spent(&self, cpu_time: Duration) -> Duration {
        self.end.map_or(Duration::ZERO, |end| cpu_time.saturating_sub(end - self.limit))
    }
}

/// What a warmer needs besides the state.
pub trait Surroundings {
    /// A guess at the next block's.
    fn env(&self) -> BlockEnv;
    fn block_hash(&self, number: u64) -> Option<B256>;
    /// Of the calling thread.
    fn cpu_time(&self) -> Duration;
    /// An older value to use instead of the committed one, for a follower that pretends to lag.
    fn outdated(&self, _: &Key) -> Option<Value> {
        None
    }
}

/// A transaction to warm.
pub struct Order<T> {
    pub tag: T,
    pub transaction: Arc<Transaction>,
    pub sender: Address,
    pub hint: Hint,
    /// Stop early if the sender cannot pay.
    pub heeds_funds: bool,
    /// Otherwise it ends with [`Warmth::ColdCode`].
    pub reads_much_code: bool,
    /// Make a witness for each disk read, for buckets of these bits.
    pub testify: Option<u8>,
}

impl<T> Order<T> {
    fn usage(&self) -> Use {
        if self.testify.is_some() { Use::Witnessed } else { Use::Real }
    }
}

/// Committed values that a transaction is likely to read. It has no code, which would be most of its
/// memory: [`State::resident`] has that for a while.
#[allow(clippy::large_enum_variant, reason = "most are runs, and a box would be one more miss")]
pub enum Pack {
    /// With its program's run on them.
    Run(Run),
    Values(HashMap<Key, Value>),
}

impl Default for Pack {
    fn default() -> Self {
        Self::Values(HashMap::default())
    }
}

impl Pack {
    pub fn get(&self, key: &Key) -> Option<&Value> {
        match self {
            Self::Run(run) => run.reads().iter().find(|(read, _)| read == key).map(|it| &it.1),
            Self::Values(values) => values.get(key),
        }
    }

    /// Roughly.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Run(run) => run.bytes(),
            Self::Values(values) => values.capacity() * size_of::<(Key, Value)>(),
        }
    }
}

/// How far warming got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Warmth {
    /// The transaction ran to its end on the pack.
    Whole,
    /// The hint's keys are read, but nothing has shown them to be the right ones.
    Hinted,
    Unfunded,
    /// It has more cold code than its order allows for, and that is unread.
    ColdCode,
    /// It needs the next tier, for its time or its size, or a read failed.
    OutOfTime,
}

/// What came of a transaction's reads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// Keys that were read because the hint named them, or that it named far beyond a program's.
    pub hinted: u32,
    /// Those of them that a scout or the program did without.
    pub needless: u32,
    pub witnessed: u32,
    /// Witnesses that were tried and failed.
    pub doubted: u32,
}

pub struct Warmed<T> {
    pub tag: T,
    pub transaction: Arc<Transaction>,
    pub sender: Address,
    pub warmth: Warmth,
    pub pack: Pack,
    pub digests: Digests,
    pub tally: Tally,
    /// As far as warming showed.
    pub cost: Cost,
    /// The codes that it is known to need, and that its pack lacks.
    pub codes: u32,
    /// The part of its cost that no later run shows: recovering its authorities, and loading its cold code.
    pub set_up: Duration,
    /// What the last pass read, if it was scouted.
    pub keys: Vec<Key>,
    pub witnesses: Vec<Witness>,
}

/// What has been read and computed for a transaction that needs the next tier.
#[derive(Default)]
pub struct Progress {
    values: HashMap<Key, Value>,
    digests: Digests,
    witnesses: Vec<Witness>,
}

impl<T> Warmed<T> {
    pub fn into_progress(self) -> (T, Progress) {
        let Self { tag, pack, digests, witnesses, .. } = self;
        let values = if let Pack::Values(values) = pack { values } else { HashMap::default() };
        (tag, Progress { values, digests, witnesses })
    }

    /// What a follower tells the leader.
    pub fn hint(&mut self) -> Hint {
        self.keys.truncate(HINT_KEYS_MAX);
        let (unfunded, keys) = (self.warmth == Warmth::Unfunded, take(&mut self.keys));
        let inputs = self.digests.inputs(input_bytes_max(&self.transaction, keys.len()));
        let mut hint = Hint { unfunded, cost: self.cost, keys, inputs, ..Hint::default() };
        for witness in self.witnesses.drain(..) {
            if hint.witnesses.bytes() < HINT_WITNESS_BYTES_MAX {
                hint.witnesses.push(witness);
            }
        }
        hint
    }
}

#[allow(clippy::large_enum_variant, reason = "most are runs, and a box would be one more miss")]
enum Phase {
    New,
    /// Only the sender's account is being read.
    Funds,
    Program(Run),
    Hinted,
    Scouting,
}

struct Draft<T> {
    order: Order<T>,
    phase: Phase,
    /// Unless it is in [`Phase::Program`]: the values so far, and the keys of the level being read.
    /// Code that has been read is listed, but not kept.
    values: HashMap<Key, Value>,
    level: Vec<Key>,
    digests: Digests,
    /// The hint's, from when its keys are taken up until they are computed.
    inputs: Inputs,
    awaited: usize,
    permits: Vec<Permit>,
    failed: bool,
    has_met_cold_code: bool,
    passes: u8,
    /// The time of its last pass, and of recovering its authorities and loading its cold code.
    took: [Duration; 2],
    keys: Vec<Key>,
    /// The logs and code that its last pass made.
    output_bytes: usize,
    /// What was read on the hint's word, if it is scouted as well.
    hinted: Vec<Key>,
    tally: Tally,
    witnesses: Vec<Witness>,
}

/// One for each thread.
pub struct Warmer<T, B: Backing> {
    tier: Tier,
    state: State<B>,
    reader: Reader<B>,
    runner: Runner,
    costs: Costs,
    tries: Tries,
    machine: Machine,
    spec: ChainSpec,
    drafts: Slab<Box<Draft<T>>>,
    /// The drafts that wait for no read.
    due: Vec<usize>,
    gate: Gate,
}

impl<T, B: Backing> Warmer<T, B> {
    pub fn new(tier: Tier, spec: &ChainSpec, lessons: &Lessons, state: State<B>) -> Self {
        Self {
            tier,
            reader: state.reader(),
            state,
            runner: Runner::new(&lessons.programs),
            costs: lessons.costs.clone(),
            tries: lessons.tries.clone(),
            machine: (lessons.machine)(spec),
            spec: spec.clone(),
            drafts: Slab::new(),
            due: Vec::new(),
            gate: Gate::default(),
        }
    }

    /// The transactions under way.
    pub fn in_hand(&self) -> usize {
        self.drafts.len()
    }

    pub fn start(&mut self, order: Order<T>) {
        self.due.push(self.drafts.insert(Box::new(Draft {
            order,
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
        })));
    }

    /// Goes on with a transaction for which a warmer of the tier before had no time.
    pub fn resume(&mut self, order: Order<T>, Progress { values, digests, witnesses }: Progress) {
        self.start(order);
        let draft = &mut self.drafts[*self.due.last().expect("it was just started")];
        (draft.values, draft.digests, draft.witnesses) = (values, digests, witnesses);
    }

    pub fn reader_mut(&mut self) -> &mut Reader<B> {
        &mut self.reader
    }

    /// Takes every transaction as far as it can go without waiting for the disk.
    pub fn turn(&mut self, surroundings: &impl Surroundings, mut done: impl FnMut(Warmed<T>)) {
        let admitted = self.open_gate();
        if !admitted.is_empty() {
            self.read_levels(&admitted, surroundings);
        }
        let (drafts, due) = (&mut self.drafts, &mut self.due);
        self.reader.poll(|loaded| supply(drafts, due, loaded));
        if self.due.is_empty() {
            return;
        }
        let env = surroundings.env();
        for together in take(&mut self.due).chunks(TOGETHER) {
            self.due.extend(together);
            // Those whose values are in memory go on at once, while they are in the processor's cache.
            while !self.due.is_empty() {
                let mut together = take(&mut self.due);
                together.sort_unstable();
                together.iter().for_each(|slot| prefetch(&*self.drafts[*slot]));
                together.iter().for_each(|slot| self.begin(*slot, &env));
                self.advance_programs(&together);
                together.retain(|slot| {
                    let warmth = self.step(*slot, &env, surroundings);
                    let warmth = warmth.or(self.is_put_off(*slot).then_some(Warmth::ColdCode));
                    warmth.map(|warmth| done(self.finish(*slot, warmth))).is_none()
                });
                together.retain(|slot| self.may_read(*slot, false));
                self.read_levels(&together, surroundings);
                self.compute_digests(together);
            }
        }
    }

    /// Chooses where a new transaction's keys come from.
    fn begin(&mut self, slot: usize, env: &BlockEnv) {
        let draft = &mut self.drafts[slot];
        let Order { transaction, sender, hint, .. } = &draft.order;
        let authorities = transaction.unrecovered_authorities() as u32;
        if matches!(draft.phase, Phase::New) && (hint.unfunded || authorities > 0) {
            (draft.phase, draft.level) = (Phase::Funds, vec![Key::Account(*sender)]);
        } else if matches!(draft.phase, Phase::New | Phase::Funds) && !draft.is_unfunded() {
            draft.took[1] = AUTHORITY_TIME * authorities;
            if draft.took[1] > self.tier.time() && self.tier == Tier::Ordinary {
                return draft.failed = true;
            }
            transaction.authorities();
            match self.runner.start(transaction, *sender, env) {
                Some(run) => draft.phase = Phase::Program(run),
                None => draft.do_without_program(),
            }
        }
    }

    fn finish(&mut self, slot: usize, warmth: Warmth) -> Warmed<T> {
        let draft = self.drafts.remove(slot);
        let mut cost = draft.cost(draft.took[0] + draft.took[1]);
        match warmth {
            Warmth::OutOfTime => cost = cost.max(self.tier.next().cost_min()),
            Warmth::ColdCode => cost = cost.max(Tier::Large.cost_min()),
            _ => {}
        }
        let function = || Function::of(&draft.order.transaction);
        let is_measured = match warmth {
            Warmth::Whole | Warmth::ColdCode => true,
            // Running out of the first tier shows only that it costs more, and the next will say how much.
            Warmth::OutOfTime => self.tier == Tier::Large || self.costs.guess(function()) < cost,
            Warmth::Hinted | Warmth::Unfunded => false,
        };
        if is_measured {
            self.costs.learn(function(), cost);
        }
        draft.finish(warmth, cost)
    }

    fn compute_digests(&mut self, mut slots: Vec<usize>) {
        slots.retain(|slot| !self.drafts[*slot].inputs.bytes.is_empty());
        if slots.is_empty() {
            return;
        }
        let mut inputs = Vec::from_iter(slots.iter().map(|it| take(&mut self.drafts[*it].inputs)));
        inputs.iter_mut().for_each(|it| it.gas = it.gas.min(self.tier.precompile_gas_max()));
        for (slot, digests) in slots.into_iter().zip(Digests::compute(&self.spec, inputs.iter())) {
            self.drafts[slot].digests = digests;
        }
    }

    fn advance_programs(&mut self, sorted_slots: &[usize]) {
        let (mut drafts, mut runs) = (self.drafts.iter_mut(), Vec::new());
        for slot in sorted_slots {
            if let Some((_, draft)) = drafts.find(|(at, _)| at == slot)
                && let (Phase::Program(run), false) = (&mut draft.phase, draft.failed)
            {
                runs.push((run, &*draft.order.transaction));
            }
        }
        self.runner.advance(&mut runs);
    }

    /// Ends a draft, or else leaves it with a level to read.
    fn step(&mut self, slot: usize, env: &BlockEnv, around: &impl Surroundings) -> Option<Warmth> {
        let draft = &mut self.drafts[slot];
        if draft.failed {
            draft.phase = Phase::Scouting;
            return Some(Warmth::OutOfTime);
        }
        if let Phase::Program(run) = &draft.phase {
            match run.stage() {
                Stage::Ready | Stage::Reading if draft.has_outgrown(self.tier) => {
                    return Some(Warmth::OutOfTime);
                }
                Stage::Ready => return Some(Warmth::Whole),
                Stage::Reading if !draft.is_unfunded() => return None,
                Stage::Reading | Stage::Left => draft.do_without_program(),
            }
        }
        if draft.is_unfunded() {
            return Some(Warmth::Unfunded);
        }
        let Order { transaction, sender, .. } = &draft.order;
        if !draft.level.is_empty() {
            return None;
        }
        let may_teach = draft.values.len() <= TEACHING_KEYS_MAX;
        if matches!(draft.phase, Phase::Hinted) {
            if !(may_teach && self.runner.wants(transaction)) {
                return Some(Warmth::Hinted);
            }
            draft.hinted.extend(draft.values.keys());
        }
        (draft.phase, draft.passes) = (Phase::Scouting, draft.passes + 1);
        let usage = draft.order.usage();
        let mut pass = Pass {
            values: &mut draft.values,
            digests: &mut draft.digests,
            resident: &|key| around.outdated(key).or_else(|| self.state.resident(key, usage)),
            surroundings: around,
            budget: Budget::new(self.tier.time()),
            reads: Vec::new(),
            misses: HashSet::default(),
            passes_cold_code: draft.has_met_cold_code,
        };
        let ran = self.machine.execute(&mut pass, env, transaction, *sender, Checks::Speculative);
        draft.took[0] = pass.budget.spent(around.cpu_time());
        draft.keys = take(&mut pass.reads);
        draft.output_bytes = ran.as_ref().map_or(0, Executed::output_bytes);
        if pass.misses.is_empty() {
            if ran == Err(forewarn_evm::Failure::Unavailable) {
                return Some(Warmth::OutOfTime);
            }
            if draft.keys.len() <= TEACHING_KEYS_MAX {
                pass.budget = Budget::new(Duration::MAX / 2);
                self.runner.learn(&mut pass, env, transaction, *sender);
            }
            return Some(if draft.has_outgrown(self.tier) {
                Warmth::OutOfTime
            } else {
                Warmth::Whole
            });
        }
        if pass.misses.iter().any(is_code) && !replace(&mut draft.has_met_cold_code, true) {
            return self.step(slot, env, around);
        }
        draft.level = draft.keys.iter().filter(|key| pass.misses.remove(*key)).copied().collect();
        let is_too_wide = draft.values.len() + draft.level.len() > 2 * HINT_KEYS_MAX;
        let is_late =
            self.tier == Tier::Ordinary && ran.is_err() && draft.took[0] >= self.tier.time();
        let may_go_on = !is_too_wide && !is_late && !draft.has_outgrown(self.tier);
        if may_go_on && draft.passes < self.tier.passes_max() {
            return None;
        }
        // The others were picked by guesses, and a hint that named them would waste the leader's reads.
        draft.keys.retain(|key| draft.values.contains_key(key));
        Some(Warmth::OutOfTime)
    }

    fn read_levels(&mut self, slots: &[usize], surroundings: &impl Surroundings) {
        let priority = if self.tier == Tier::Ordinary { Priority::Needed } else { Priority::Guess };
        let (mut wants, mut loaded) = (Vec::with_capacity(8 * slots.len()), Vec::new());
        for &slot in slots {
            let draft = &mut self.drafts[slot];
            draft.awaited = draft.wanted().len();
            assert!(draft.awaited > 0, "a draft that is not done has a key to read");
        }
        for &slot in slots {
            let draft = &self.drafts[slot];
            let Order { hint: Hint { witnesses, .. }, testify, .. } = &draft.order;
            // A key that is only hinted must not earn a place in the cache by being named twice.
            let is_hinted = matches!(draft.phase, Phase::Hinted);
            let usage = if is_hinted { Use::Speculative } else { draft.order.usage() };
            for index in draft.wanted() {
                let (key, token) = (*draft.key(index), (slot as u64) << 32 | index as u64);
                match surroundings.outdated(&key) {
                    None => {
                        let testify = *testify;
                        wants.push(Want { key, token, priority, usage, witnesses, testify })
                    }
                    Some(value) => loaded.push(Loaded {
                        token,
                        value: Ok(value),
                        source: Source::Memory,
                        witness: None,
                        doubted: false,
                    }),
                }
            }
        }
        loaded.reserve(wants.len());
        let maker = |token: u64| self.drafts[(token >> 32) as usize].order.hint.maker;
        let tries = |token| maker(token).map(|node| self.tries.of(node));
        self.reader.read_within(&wants, tries, |value| loaded.push(value));
        loaded.into_iter().for_each(|loaded| supply(&mut self.drafts, &mut self.due, loaded));
    }
}

fn supply<T>(drafts: &mut Slab<Box<Draft<T>>>, due: &mut Vec<usize>, loaded: Loaded) {
    let (slot, index) = ((loaded.token >> 32) as usize, loaded.token as u32 as usize);
    let draft = &mut drafts[slot];
    draft.tally.witnessed += u32::from(loaded.source == Source::Witness);
    draft.tally.doubted += u32::from(loaded.doubted);
    draft.took[1] += code::loading_time(&loaded);
    draft.witnesses.extend(loaded.witness);
    match (loaded.value, &mut draft.phase) {
        (Ok(value), Phase::Program(run)) => run.supply(index, value),
        (Ok(value), _) => note(&mut draft.values, draft.level[index], &value),
        (Err(_), _) => draft.failed = true,
    }
    draft.awaited -= 1;
    if draft.awaited == 0 {
        draft.level.clear();
        due.push(slot);
    }
}

impl<T> Draft<T> {
    /// As far as is known, with this much time besides a program's.
    fn cost(&self, time: Duration) -> Cost {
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
    fn has_outgrown(&self, tier: Tier) -> bool {
        tier == Tier::Ordinary && self.cost(Duration::ZERO).tier() > tier
    }

    fn wanted(&self) -> std::ops::Range<usize> {
        match &self.phase {
            Phase::Program(run) => run.supplied()..run.reads().len(),
            _ => 0..self.level.len(),
        }
    }

    fn key(&self, index: usize) -> &Key {
        match &self.phase {
            Phase::Program(run) => &run.reads()[index].0,
            _ => &self.level[index],
        }
    }

    fn is_unfunded(&self) -> bool {
        let Order { transaction, sender, heeds_funds, .. } = &self.order;
        let key = Key::Account(*sender);
        let account = match &self.phase {
            Phase::Program(run) => {
                run.reads()[..run.supplied()].iter().find(|it| it.0 == key).map(|it| &it.1)
            }
            _ => self.values.get(&key),
        };
        let is_poor = |it: &Value| check_funds(transaction, *sender, it.account().balance).is_err();
        *heeds_funds && account.is_some_and(is_poor)
    }

    /// Goes on with the hint's keys, or else as a scout.
    fn do_without_program(&mut self) {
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

    fn finish(mut self, warmth: Warmth, cost: Cost) -> Warmed<T> {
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
