//! Derives a path by shadowing one run of revm.
//!
//! revm does the real work, and the tracer keeps a symbolic copy of each stack, memory and slot.
//! Before every instruction the two stacks must agree. Anything that the tracer does not
//! understand ends the trace without a path.

mod bytes;
mod compile;
mod frames;
mod graph;
mod instructions;
mod joins;
mod places;
mod rewrite;

use std::sync::Arc;

use alloy_consensus::Transaction as _;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::B256;
use alloy_primitives::map::HashSet;
use forewarn_types::{BlockEnv, ChainSpec, Transaction};
use revm::bytecode::Bytecode;
use revm::interpreter::interpreter_types::LoopControl;
use revm::interpreter::{CallInputs, CallOutcome, InstructionResult, Interpreter};
use revm::precompile::{PrecompileSpecId, Precompiles};
use revm::{InspectEvm, Inspector};

use self::frames::Frame;
use self::graph::{Bits, Blob, Graph, Id, Node};
use self::joins::Ahead;
use self::places::{Place, Transient};
use super::call::{Call, Input};
use super::gas::{self, Charge, Event};
use super::habits::{Habits, Site, Way};
use super::id::ProgramId;
use super::limits::{TRACE_STEPS_MAX, WORK_PER_BYTE};
use super::path::Path;
use super::word::ones;
use crate::environment::{Context, new_evm, spec_id, transaction_env};
use crate::view::StateView;

/// The error says why there is no path.
type Traced<T = ()> = Result<T, &'static str>;

pub const DIVERGED: &str = "a trace disagreed with revm and was dropped";

/// Returns the steps that it took as well.
pub fn trace(
    spec: &ChainSpec,
    view: &mut dyn StateView,
    env: &BlockEnv,
    transaction: &Transaction,
    program: ProgramId,
    call: &Call,
    habits: Arc<Habits>,
) -> (usize, Traced<Path>) {
    let fork = spec_id(spec.under(env.rules).fork);
    let mut tracer = Tracer {
        spec,
        env,
        transaction,
        call,
        listed: transaction.envelope.access_list().map_or(&[], |list| list),
        precompiles: Precompiles::new(PrecompileSpecId::from_spec_id(fork)),
        graph: Graph::new(),
        frames: Vec::new(),
        prepared: None,
        places: Vec::new(),
        sender: 0,
        coinbase: 0,
        transients: Vec::new(),
        codes: Vec::new(),
        logs: Vec::new(),
        events: Vec::new(),
        fixed: 0,
        gas_expected: 0,
        afterwards: Afterwards::Nothing,
        habits,
        news: HashSet::default(),
        joinable: Vec::new(),
        unjoined: HashSet::default(),
        ahead: None,
        steps: 0,
        walked: 0,
        state: Ok(()),
        success: None,
    };
    let path = tracer.prepare_transaction(view, program.shape).and_then(|()| {
        let result = new_evm(spec, env, view, &mut tracer)
            .inspect_one_tx(transaction_env(transaction, call.sender));
        tracer.state?;
        result.map_err(|_| "the transaction is invalid, or state is unavailable")?;
        tracer.compile(program)
    });
    (tracer.steps + tracer.walked, path)
}

struct Tracer<'a> {
    spec: &'a ChainSpec,
    env: &'a BlockEnv,
    transaction: &'a Transaction,
    call: &'a Call,
    listed: &'a [AccessListItem],
    precompiles: &'static Precompiles,

    graph: Graph,
    frames: Vec<Frame>,
    /// The frame that revm is about to enter.
    prepared: Option<Frame>,
    places: Vec<Place>,
    /// The first places of these two accounts.
    sender: usize,
    coinbase: usize,
    transients: Vec<Transient>,
    codes: Vec<(B256, Bytecode)>,
    logs: Vec<Logged>,

    events: Vec<Event<Id>>,
    /// The fixed gas since the last event.
    fixed: u32,
    /// The gas that the running instruction would leave if it cost only what its events charge.
    gas_expected: u64,
    afterwards: Afterwards,

    habits: Arc<Habits>,
    news: HashSet<Way>,
    joinable: Vec<u16>,
    /// Where a walk has found no join.
    unjoined: HashSet<Site>,
    ahead: Option<Ahead>,

    steps: usize,
    /// The steps of walks, which have a limit of their own.
    walked: usize,
    state: Traced,
    success: Option<bool>,
}

struct Logged {
    address: Id,
    topics: Vec<Id>,
    data: Blob,
}

/// What remains to be done when revm has run the instruction.
enum Afterwards {
    Nothing,
    PushConstant,
    PushGas,
    /// Any other fixed cost would mean that the tracer is wrong about warmth or a store's price.
    ExpectWarmPrice,
}

impl Tracer<'_> {
    fn input(&mut self, input: Input, bits: Bits) -> Id {
        let value = self.call.input(input, self.transaction, self.env);
        self.graph.add(Node::Input(input), value, bits)
    }

    /// Records a charge that comes to `gas` in this trace.
    fn charge(&mut self, charge: Charge<Id>, gas: u32) {
        self.events.push(Event { fixed: std::mem::take(&mut self.fixed), charge });
        self.gas_expected = self.gas_expected.saturating_sub(gas.into());
    }

    fn before(&mut self, real: &Interpreter, view: &mut dyn StateView) -> Traced {
        self.steps += 1 + std::mem::take(&mut self.graph.steps);
        if self.steps > TRACE_STEPS_MAX + WORK_PER_BYTE * self.transaction.envelope.input().len() {
            return Err("too many steps");
        }
        let site = self.note_way(real);
        if self.ahead.is_some() {
            return Ok(());
        }
        let stack = &self.frames.last().ok_or(DIVERGED)?.stack;
        let top = stack.last().map(|&id| self.graph.value(id));
        if stack.len() != real.stack.len() || top.as_ref() != real.stack.data().last() {
            return Err(DIVERGED);
        }
        self.gas_expected = real.gas.remaining();
        site.into_iter().for_each(|site| self.join_arms(real, site));
        if self.ahead.is_some() { Ok(()) } else { self.shadow(real, view) }
    }

    fn after(&mut self, real: &mut Interpreter) -> Traced {
        if real.bytecode.instruction_result().is_some_and(|result| result.is_halt()) {
            return Err("a frame halts");
        }
        if let Some(ahead) = self.ahead.take() {
            return self.catch_up(ahead, real);
        }
        let fixed = self.gas_expected.checked_sub(real.gas.remaining()).ok_or(DIVERGED)? as u32;
        self.fixed += fixed;
        let top = real.stack.data().last().copied().unwrap_or_default();
        match std::mem::replace(&mut self.afterwards, Afterwards::Nothing) {
            Afterwards::ExpectWarmPrice if fixed != gas::WARM => return Err(DIVERGED),
            Afterwards::Nothing | Afterwards::ExpectWarmPrice => {}
            Afterwards::PushConstant => {
                let constant = self.graph.constant(top);
                self.push(constant);
            }
            Afterwards::PushGas => {
                let node = Node::GasLeft { events: self.events.len(), fixed: self.fixed };
                let gas = self.graph.add(node, top, Bits::within(ones(64)));
                self.frame().gas_seen = Some(gas);
                self.push(gas);
            }
        }
        Ok(())
    }
}

impl<V: StateView> Inspector<Context<V>> for Tracer<'_> {
    fn step(&mut self, real: &mut Interpreter, context: &mut Context<V>) {
        let view = &mut context.journaled_state.database.0;
        self.state = self.state.and_then(|()| self.before(real, view));
        if self.state.is_err() {
            real.halt(InstructionResult::OutOfGas);
        }
    }

    fn step_end(&mut self, real: &mut Interpreter, _: &mut Context<V>) {
        self.state = self.state.and_then(|()| self.after(real));
    }

    fn call(&mut self, _: &mut Context<V>, real: &mut CallInputs) -> Option<CallOutcome> {
        self.state = self.state.and_then(|()| self.enter(real));
        None
    }

    fn call_end(&mut self, _: &mut Context<V>, _: &CallInputs, real: &mut CallOutcome) {
        self.state = self.state.and_then(|()| self.leave(real));
    }
}
