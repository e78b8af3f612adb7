//! A quick machine, used as a leader uses it and compared with revm.

use alloy_primitives::B256;
use forewarn_evm::{Checks, Digests, Executed, Failure, Inputs, Machine, StateView, Unavailable};
use forewarn_types::{BlockEnv, ChainSpec, Key, Value};

use crate::rig::{Sent, State};

pub struct Quick {
    spec: ChainSpec,
    pub machine: Machine,
    /// Of the last transaction. They are the hint for the next, which is often much like it.
    pub inputs: Inputs,
}

struct View<'a>(&'a State, Digests);

impl StateView for View<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.0.get(key)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.0.block_hash(number)
    }

    fn digests(&mut self) -> Option<&mut Digests> {
        Some(&mut self.1)
    }
}

impl Quick {
    pub fn new(spec: &ChainSpec) -> Self {
        Self { spec: spec.clone(), machine: Machine::eager(spec), inputs: Inputs::default() }
    }

    pub fn check(
        &mut self,
        state: &State,
        env: &BlockEnv,
        sent: &Sent,
        truth: &Result<Executed, Failure>,
    ) {
        let view = &mut View(
            state,
            Digests::compute(&self.spec.under(env.rules), [&self.inputs].into_iter()).remove(0),
        );
        let result = self.machine.execute(view, env, &sent.transaction, sent.sender, Checks::All);
        assert_eq!(&result, truth, "a quick machine differs from revm on {sent:?}");
        self.inputs = view.1.inputs(usize::MAX);
    }
}
