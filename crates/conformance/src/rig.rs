//! A worker and an executor in one thread, which compares every exact result with revm's.

use std::time::{Duration, Instant};

use alloy_consensus::{SignableTransaction, Signed, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::map::HashMap;
use alloy_primitives::{Address, B256, Bytes, Signature, U256, keccak256};
use forewarn_evm::{
    Checks, Conclusion, Executed, Failure, Machine, Programs, Run, Runner, Stage, StateView,
    Unavailable,
};
use forewarn_types::{Account, BlockEnv, ChainSpec, Key, Transaction, Value, Write};

use crate::quick::Quick;

#[derive(Clone, Debug, Default)]
pub struct State(pub HashMap<Key, Value>);

impl State {
    pub fn value(&self, key: &Key) -> Value {
        self.0.get(key).cloned().unwrap_or_default()
    }

    pub fn apply(&mut self, writes: &[Write]) {
        self.0.extend(writes.iter().map(|write| (write.key, write.new.clone())));
    }

    pub fn set_slot(&mut self, address: Address, slot: impl Into<B256>, word: U256) {
        self.0.insert(Key::Slot(address, slot.into()), Value::slot(word));
    }

    pub fn edit(&mut self, address: Address, edit: impl FnOnce(&mut Account)) {
        let mut account = self.value(&Key::Account(address)).account();
        edit(&mut account);
        let stored = (account != Account::default()).then_some(Value::Account(account));
        self.0.insert(Key::Account(address), stored.unwrap_or_default());
    }

    pub fn install(&mut self, address: Address, code: Bytes) {
        self.edit(address, |account| account.code_hash = keccak256(&code));
        self.0.insert(Key::Code(keccak256(&code)), Value::code(code));
    }
}

impl StateView for &State {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        Ok(self.value(key))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        Ok(keccak256(number.to_string()))
    }
}

/// A state that lacks the keys for which `lacks` is true, and lists those that were asked for.
pub struct Partial<'a, F> {
    pub state: &'a State,
    pub lacks: F,
    pub missed: Vec<Key>,
}

impl<F: FnMut(&Key) -> bool> StateView for Partial<'_, F> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        if (self.lacks)(key) {
            self.missed.push(*key);
            return Err(Unavailable);
        }
        self.state.get(key)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.state.block_hash(number)
    }
}

/// A transaction and its sender.
#[derive(Clone, Debug)]
pub struct Sent {
    pub transaction: Transaction,
    pub sender: Address,
}

impl Sent {
    /// Execution is told the sender, so any signature will do.
    pub fn new<T: SignableTransaction<Signature>>(sender: Address, transaction: T) -> Self
    where
        TxEnvelope: From<Signed<T>>,
    {
        let signed = transaction.into_signed(Signature::new(U256::ONE, U256::ONE, false));
        let raw = TxEnvelope::from(signed).encoded_2718();
        Self { transaction: Transaction::decode(raw.into()).expect("just encoded"), sender }
    }
}

pub struct Rig {
    pub programs: Programs,
    pub runner: Runner,
    pub machine: Machine,
    /// Takes every short cut, and must agree with `machine` on every transaction.
    pub quick: Quick,
    /// Transactions executed, and those of them for which a program was exact.
    pub executed: u64,
    pub exact: u64,
    /// Those of the exact ones whose path had joined a branch.
    pub joined: u64,
    /// Those of the exact ones that stayed on their slices, and those of these that picked a key.
    pub sliced: u64,
    pub picked: u64,
    /// The part of warming that went on finding values in the state.
    pub looking_up: Duration,
    /// Memory that [`Self::evict`] walks.
    pub evictor: Vec<u8>,
}

impl Rig {
    pub fn new(spec: &ChainSpec) -> Self {
        Self::with(Programs::new(spec), spec)
    }

    /// One whose programs join a branch as soon as it has gone both ways.
    pub fn eager(spec: &ChainSpec) -> Self {
        Self::with(Programs::eager(spec), spec)
    }

    pub fn with(programs: Programs, spec: &ChainSpec) -> Self {
        let (runner, machine) = (Runner::new(&programs), Machine::new(spec));
        Self {
            programs,
            runner,
            machine,
            quick: Quick::new(spec),
            executed: 0,
            exact: 0,
            joined: 0,
            sliced: 0,
            picked: 0,
            looking_up: Duration::ZERO,
            evictor: Vec::new(),
        }
    }

    /// Pushes the runs out of the processor's caches, as waiting for a disk does.
    pub fn evict(&mut self) {
        self.evictor.iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
    }

    /// A worker's part, for a batch.
    pub fn warm(&mut self, state: &State, env: &BlockEnv, batch: &[Sent]) -> Vec<Option<Run>> {
        // Only a node whose executor is at work packs kits.
        batch.first().inspect(|sent| _ = self.runner.may_cut_short(env, &sent.transaction));
        let start = |sent: &Sent| self.runner.start(&sent.transaction, sent.sender, env);
        let mut runs: Vec<_> = batch.iter().map(start).collect();
        let mut reading: Vec<_> = (runs.iter_mut().zip(batch))
            .filter_map(|(run, sent)| Some((run.as_mut()?, &sent.transaction)))
            .collect();
        let mut values = Vec::new();
        while !reading.is_empty() {
            self.runner.advance(&mut reading);
            reading.retain(|(run, _)| run.stage() == Stage::Reading);
            let began = Instant::now();
            for (run, _) in &reading {
                for index in (run.supplied()..run.reads().len()).rev() {
                    values.push(state.value(&run.reads()[index].0));
                }
            }
            self.evict();
            self.looking_up += began.elapsed();
            let mut values = values.drain(..);
            for (run, _) in &mut reading {
                for (index, value) in (run.supplied()..run.reads().len()).rev().zip(&mut values) {
                    run.supply(index, value);
                }
            }
        }
        runs
    }

    pub fn truth(
        &mut self,
        mut state: &State,
        env: &BlockEnv,
        sent: &Sent,
    ) -> Result<Executed, Failure> {
        let truth =
            self.machine.execute(&mut state, env, &sent.transaction, sent.sender, Checks::All);
        self.quick.check(state, env, sent, &truth);
        truth
    }

    pub fn learn(&mut self, mut state: &State, env: &BlockEnv, sent: &Sent) {
        self.runner.learn(&mut state, env, &sent.transaction, sent.sender);
        assert_eq!(self.programs.totals().mismatches, 0, "in learning {sent:?}");
    }

    /// Returns revm's result, which a program's must equal. If none is exact, it learns.
    pub fn execute(
        &mut self,
        run: Option<&mut Run>,
        mut state: &State,
        env: &BlockEnv,
        sent: &Sent,
    ) -> Result<Executed, Failure> {
        let truth = self.truth(state, env, sent);
        self.executed += 1;
        match run.map(|run| (self.runner.conclude(run, &mut state, env, &sent.transaction), run)) {
            Some((Conclusion::Exact(executed), run)) => {
                assert_eq!(Ok(executed), truth, "{sent:?}");
                assert_eq!(self.programs.totals().mismatches, 0, "in concluding {sent:?}");
                self.exact += 1;
                self.joined += u64::from(self.runner.joins(run) > 0);
                self.sliced += u64::from(run.exit().is_none());
                self.picked += u64::from(run.exit().is_none() && run.picks() > 0);
            }
            Some((Conclusion::Blocked(_), _)) => panic!("blocked on a whole state: {sent:?}"),
            Some((Conclusion::Left, _)) | None => self.learn(state, env, sent),
        }
        truth
    }

    /// Warms and executes on one state. Returns whether a program was exact.
    pub fn covers(&mut self, state: &State, env: &BlockEnv, sent: &Sent) -> bool {
        let mut run = self.warm(state, env, std::slice::from_ref(sent)).remove(0);
        let before = self.exact;
        let _ = self.execute(run.as_mut(), state, env, sent);
        self.exact > before
    }

    /// Bisects for the least gas limit with which a program is exact, where a wrong model of gas
    /// would show.
    pub fn find_least_gas(
        &mut self,
        state: &State,
        env: &BlockEnv,
        mut high: u64,
        send: impl Fn(u64) -> Sent,
    ) {
        let mut low: u64 = 20_000;
        while high > low + 1 {
            let middle = low.midpoint(high);
            *(if self.covers(state, env, &send(middle)) { &mut high } else { &mut low }) = middle;
        }
    }
}
