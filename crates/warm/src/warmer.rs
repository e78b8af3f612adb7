//! Takes many [drafts](super::draft) through their levels of reads together.

use std::mem::{replace, take};
use std::time::Duration;

use foldhash::HashSet;
use forewarn_disk::Priority;
use forewarn_evm::{Checks, Digests, Executed, Machine, Runner, Stage, TOGETHER};
use forewarn_protocol::cost::{Costs, Function, Tier};
use forewarn_protocol::{HINT_KEYS_MAX, Hint};
use forewarn_state::{Backing, Loaded, Reader, Source, State, Use, Want};
use forewarn_types::{BlockEnv, ChainSpec, Key, Value, briefly, prefetch};
use slab::Slab;

use super::code::{self, Gate, is_code, note};
use super::common::Common;
use super::draft::{Draft, Phase};
use super::scout::Pass;
use super::{
    Budget, Lessons, Order, Progress, Purpose, SecondTries, Setting, Surroundings, Tries, Warmed,
    Warmth,
};

/// No program is learnt from a transaction with more keys than a path may read.
const TEACHING_KEYS_MAX: usize = 512;

/// A lesson runs under plain revm, with none of the scout's short cuts.
const LESSON_TIME_MIN: Duration = Duration::from_millis(2);

/// What recovering an EIP-7702 authority takes, at worst.
const AUTHORITY_TIME: Duration = Duration::from_micros(40);

/// One for each thread.
pub struct Warmer<T, B: Backing> {
    tier: Tier,
    purpose: Purpose,
    pub(crate) state: State<B>,
    reader: Reader<B>,
    common: Common,
    runner: Runner,
    costs: Costs,
    tries: Tries,
    machine: Machine,
    spec: ChainSpec,
    pub(crate) drafts: Slab<Box<Draft<T>>>,
    /// The drafts that wait for no read.
    due: Vec<usize>,
    pub(crate) gate: Gate,
    second_tries: SecondTries,
}

impl<T, B: Backing> Warmer<T, B> {
    pub fn new(tier: Tier, spec: &ChainSpec, lessons: &Lessons, state: State<B>) -> Self {
        Self {
            tier,
            purpose: Purpose::Turn,
            reader: state.reader(),
            state,
            common: Common::new(),
            runner: Runner::new(&lessons.programs),
            costs: lessons.costs.clone(),
            tries: lessons.tries.clone(),
            machine: (lessons.machine)(spec),
            spec: spec.clone(),
            drafts: Slab::new(),
            due: Vec::new(),
            gate: Gate::default(),
            second_tries: SecondTries::default(),
        }
    }

    pub fn for_purpose(self, purpose: Purpose) -> Self {
        Self { purpose, ..self }
    }

    /// The transactions under way.
    pub fn in_hand(&self) -> usize {
        self.drafts.len()
    }

    pub fn start(&mut self, order: Order<T>) {
        let usage = self.purpose.usage(&order);
        self.due.push(self.drafts.insert(Draft::new(order, usage)));
    }

    pub fn start_in(&mut self, setting: Setting, order: Order<T>) {
        self.start(order);
        self.newest().setting = Some(Box::new(setting));
    }

    fn newest(&mut self) -> &mut Draft<T> {
        &mut self.drafts[*self.due.last().expect("one was just started")]
    }

    /// Goes on with a transaction for which a warmer of the tier before had no time.
    pub fn resume(&mut self, order: Order<T>, Progress { values, digests, witnesses }: Progress) {
        self.start(order);
        let draft = self.newest();
        (draft.values, draft.digests, draft.witnesses) = (values, digests, witnesses);
    }

    pub fn reader_mut(&mut self) -> &mut Reader<B> {
        &mut self.reader
    }

    /// Takes every transaction as far as it can go without waiting for the disk.
    pub fn turn(&mut self, surroundings: &impl Surroundings, done: impl FnMut(Warmed<T>)) {
        self.turn_on(surroundings, &|_, _| None, done);
    }

    /// The same, where a transaction may be `given` values in place of the committed ones. Its pack has those too.
    pub fn turn_on(
        &mut self,
        surroundings: &impl Surroundings,
        given: &impl Fn(&T, &Key) -> Option<Value>,
        mut done: impl FnMut(Warmed<T>),
    ) {
        self.common.begin_turn();
        let admitted = self.open_gate();
        if !admitted.is_empty() {
            self.read_levels(&admitted, surroundings, given);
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
                    let warmth = self.step(*slot, &env, surroundings, given);
                    let warmth = warmth.or(self.is_put_off(*slot).then_some(Warmth::ColdCode));
                    warmth.map(|warmth| done(self.finish(*slot, warmth))).is_none()
                });
                together.retain(|slot| self.may_read(*slot, false));
                self.read_levels(&together, surroundings, given);
                self.compute_digests(together, &env);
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
            let run = match &draft.setting {
                Some(setting) if setting.scouts => None,
                Some(setting) => self.runner.start(transaction, *sender, &setting.env),
                None => self.runner.start(transaction, *sender, env),
            };
            match run {
                Some(run) => draft.phase = Phase::Program(briefly(|| Box::new(run))),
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

    fn compute_digests(&mut self, mut slots: Vec<usize>, env: &BlockEnv) {
        slots.retain(|slot| !self.drafts[*slot].inputs.bytes.is_empty());
        if slots.is_empty() {
            return;
        }
        let mut inputs = Vec::from_iter(slots.iter().map(|it| take(&mut self.drafts[*it].inputs)));
        inputs.iter_mut().for_each(|it| it.gas = it.gas.min(self.tier.precompile_gas_max()));
        let spec = self.spec.under(env.rules);
        for (slot, digests) in slots.into_iter().zip(Digests::compute(&spec, inputs.iter())) {
            self.drafts[slot].digests = digests;
        }
    }

    fn advance_programs(&mut self, sorted_slots: &[usize]) {
        let (mut drafts, mut runs) = (self.drafts.iter_mut(), Vec::new());
        for slot in sorted_slots {
            if let Some((_, draft)) = drafts.find(|(at, _)| at == slot)
                && let (Phase::Program(run), false) = (&mut draft.phase, draft.failed)
            {
                runs.push((&mut **run, &*draft.order.transaction));
            }
        }
        self.runner.advance(&mut runs);
    }

    /// Ends a draft, or else leaves it with a level to read.
    fn step(
        &mut self,
        slot: usize,
        env: &BlockEnv,
        around: &impl Surroundings,
        given: &impl Fn(&T, &Key) -> Option<Value>,
    ) -> Option<Warmth> {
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
        let Order { transaction, sender, tag, .. } = &draft.order;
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
        let (usage, setting) = (draft.usage, draft.setting.as_deref().copied());
        let env = setting.as_ref().map_or(env, |it| &it.env);
        let time_max = setting.map_or(Duration::MAX, |it| it.time);
        let mut pass = Pass {
            values: &mut draft.values,
            digests: &mut draft.digests,
            resident: &|key| {
                let given = given(tag, key).or_else(|| around.outdated(key));
                given.or_else(|| self.state.resident(key, usage))
            },
            surroundings: around,
            budget: Budget::new(self.tier.time().min(time_max)),
            reads: Vec::new(),
            misses: HashSet::default(),
            passes_cold_code: draft.has_met_cold_code,
            code_bytes: 0,
        };
        let ran = self.machine.execute(&mut pass, env, transaction, *sender, Checks::Speculative);
        draft.took[0] = pass.budget.spent(around.cpu_time());
        draft.tally.passes += 1;
        draft.tally.scouting += draft.took[0];
        let is_late = draft.took[0] >= self.tier.time();
        if self.tier == Tier::Ordinary && self.second_tries.repeats(is_late) {
            draft.passes -= 1;
            return self.step(slot, env, around, given);
        }
        draft.keys = take(&mut pass.reads);
        draft.output_bytes = ran.as_ref().map_or(0, Executed::output_bytes);
        if pass.misses.is_empty() {
            if ran == Err(forewarn_evm::Failure::Unavailable) {
                return Some(Warmth::OutOfTime);
            }
            // It will pay no fee, so it must not spend the budget for traces.
            let is_expired =
                || transaction.check_deadline(env.timestamp.saturating_mul(1000)).is_err();
            if draft.keys.len() <= TEACHING_KEYS_MAX && self.purpose.teaches() && !is_expired() {
                pass.budget = Budget::new(LESSON_TIME_MIN.max(self.tier.time()).min(time_max));
                pass.code_bytes = 0;
                self.runner.learn(&mut pass, env, transaction, *sender);
            }
            return Some(if draft.has_outgrown(self.tier) {
                Warmth::OutOfTime
            } else {
                Warmth::Whole
            });
        }
        if pass.misses.iter().any(is_code) && !replace(&mut draft.has_met_cold_code, true) {
            return self.step(slot, env, around, given);
        }
        draft.level = draft.keys.iter().filter(|key| pass.misses.remove(*key)).copied().collect();
        let is_too_wide = draft.values.len() + draft.level.len() > 2 * HINT_KEYS_MAX;
        let is_late = is_late && self.tier == Tier::Ordinary && ran.is_err();
        let may_go_on = !is_too_wide && !is_late && !draft.has_outgrown(self.tier);
        if may_go_on && draft.passes < self.tier.passes_max() {
            return None;
        }
        // The others were picked by guesses, and a hint that named them would waste the leader's reads.
        draft.keys.retain(|key| draft.values.contains_key(key));
        Some(Warmth::OutOfTime)
    }

    fn read_levels(
        &mut self,
        slots: &[usize],
        surroundings: &impl Surroundings,
        given: &impl Fn(&T, &Key) -> Option<Value>,
    ) {
        let priority = match self.purpose {
            Purpose::Turn if self.tier == Tier::Ordinary => Priority::Needed,
            Purpose::Turn => Priority::Guess,
            Purpose::Check { priority, .. } => priority,
            Purpose::Call => Priority::Query,
        };
        let (mut wants, mut loaded) = (Vec::with_capacity(8 * slots.len()), Vec::new());
        for &slot in slots {
            let draft = &mut self.drafts[slot];
            draft.awaited = draft.wanted().len();
            assert!(draft.awaited > 0, "a draft that is not done has a key to read");
            draft.take_common(&mut self.common, given, |key, usage| {
                surroundings.outdated(key).or_else(|| self.state.resident(key, usage))
            });
            self.due.extend((draft.awaited == 0).then_some(slot));
        }
        for &slot in slots {
            let draft = &self.drafts[slot];
            let Order { hint: Hint { witnesses, .. }, testify, tag, .. } = &draft.order;
            // A key that is only hinted must not earn a place in the cache by being named twice.
            let is_hinted = matches!(draft.phase, Phase::Hinted);
            let usage = if is_hinted { Use::Speculative } else { draft.usage };
            for index in draft.wanted().filter(|index| !draft.has_value(*index)) {
                let (key, token) = (*draft.key(index), (slot as u64) << 32 | index as u64);
                match given(tag, &key).or_else(|| surroundings.outdated(&key)) {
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
        self.state.count_hits(take(&mut self.common.hits));
        loaded.reserve(wants.len());
        let maker = |token: u64| self.drafts[(token >> 32) as usize].order.hint.maker;
        let tries = |token| maker(token).map(|node| self.tries.of(node));
        self.reader.read_within(&wants, tries, |mut it| {
            // Only a program keeps its code, and a level may have 100 MB of it.
            if let Ok(code @ Value::Code(_)) = &mut it.value
                && !matches!(self.drafts[(it.token >> 32) as usize].phase, Phase::Program(_))
            {
                *code = Value::Absent;
            }
            loaded.push(it)
        });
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

#[test]
fn an_expired_call_teaches_nothing() {
    use alloy_primitives::{Address, B256, U256, hex};
    use forewarn_ledger::testing::{SPEC, Wallet, contract};

    struct Late;

    impl Surroundings for Late {
        fn env(&self) -> BlockEnv {
            BlockEnv { timestamp: 1000, ..BlockEnv::default() }
        }

        fn block_hash(&self, _: u64) -> Option<B256> {
            None
        }

        fn cpu_time(&self) -> Duration {
            Duration::ZERO
        }
    }

    for (deadline_ms, teaches) in [(999_000, false), (1_001_000, true)] {
        let (to, mut wallet) = (Address::repeat_byte(7), Wallet::new(0));
        let state = State::simulated(contract(to, &hex!("6001 5f 55")), 1 << 20, 8, 0);
        let lessons = Lessons::new(forewarn_evm::Programs::new(&SPEC));
        let mut warmer = Warmer::new(Tier::Ordinary, &SPEC, &lessons, state.clone());
        let raw = wallet.set_deadline(deadline_ms).sign(to.into(), U256::ZERO, &[0; 4]);
        let transaction = std::sync::Arc::new(forewarn_types::Transaction::decode(raw).unwrap());
        warmer.start(Order {
            tag: (),
            transaction: transaction.clone(),
            sender: wallet.address,
            hint: Hint::default(),
            heeds_funds: false,
            reads_much_code: false,
            testify: None,
        });
        while warmer.in_hand() > 0 {
            warmer.turn(&Late, drop);
            state.store().end_reads(|| true);
        }
        let run = Runner::new(&lessons.programs).start(&transaction, wallet.address, &Late.env());
        assert_eq!(run.is_some(), teaches);
    }
}
