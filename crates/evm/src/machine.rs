//! Runs one transaction at a time on an EVM that is built once for each set of rules.
//!
//! Nothing carries over from one call to the next but allocations, so an attempt that meets
//! [`Unavailable`] leaves no trace and may be repeated at any time.

use std::cell::Cell;
use std::ptr::NonNull;
use std::time::Duration;

use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, B256, U256};
use forewarn_types::{
    BlockEnv, ChainSpec, Key, Outcome, Refusal, Rules, Transaction, Value, Write,
};
use revm::bytecode::opcode::{BLOCKHASH, KECCAK256, NUMBER, TIMESTAMP};
use revm::context::result::{EVMError, ExecutionResult, HaltReason};
use revm::context::{self, JournalTr, Transaction as _, TxEnv};
use revm::handler::{FrameResult, Handler, MainnetHandler, post_execution};
use revm::interpreter::instructions::block_info;
use revm::interpreter::interpreter::EthInterpreter;
use revm::interpreter::interpreter_action::FrameInit;
use revm::interpreter::{Host, Instruction, InstructionResult};
use revm::state::EvmState;

use crate::code_room::{self, CodeRoom, CodeShare};
use crate::digests::{self, Digests, Precompiles};
use crate::environment::{self, Context, MachineEvm as Evm, new_evm, transaction_env};
use crate::gauge::Gauge;
use crate::refusal::refusal;
use crate::repeats::{self, Hashes};
use crate::stretch::Stretches;
use crate::view::{StateView, Unavailable};
use crate::writes::net_writes;
use crate::{allowlist, supervision, system};

/// Accounts that the machine keeps room for. Clearing a table costs its capacity, so one wide
/// transaction must not leave it large for all that follow.
const ACCOUNTS_KEPT: usize = 28;
/// A run that took less gas leaves buffers of a megabyte or so. After any other, the machine drops its own.
const BUFFERS_KEPT_GAS: u64 = 500_000;
/// A log, besides its data.
pub(crate) const LOG_BYTES: usize = 256;
/// No block's number. See [`Machine::numberless`].
pub(crate) const ASKED_TIME: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Checks {
    All,
    /// Runs as if the sender had the transaction's nonce and could pay. The result is a forecast.
    Speculative,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Executed {
    pub outcome: Outcome,
    /// Net changes, one for each key, sorted by key.
    pub writes: Vec<Write>,
}

impl Executed {
    /// Of its logs and its new code, roughly.
    pub fn output_bytes(&self) -> usize {
        let logs = self.outcome.logs.iter().map(|log| LOG_BYTES + log.data.data.len());
        let code = |it: &Write| if let Value::Code(code) = &it.new { code.len() } else { 0 };
        logs.chain(self.writes.iter().map(code)).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The transaction is invalid in this state.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// It is invalid for its sender's word in the allowlist, which is this.
    #[error("{0}")]
    Unlisted(Refusal, U256),
    /// The view failed a read, or lacked the code of one of its own accounts.
    #[error("state is unavailable")]
    Unavailable,
}

impl From<Unavailable> for Failure {
    fn from(_: Unavailable) -> Self {
        Self::Unavailable
    }
}

/// Not `Send`: build it on the thread that uses it.
pub struct Machine {
    evm: Box<Evm<LentView>>,
    handler: Watchful,
    spec: ChainSpec,
    /// Those that `evm` was built for.
    rules: Option<Rules>,
    /// Makes plain revm into this kind of machine.
    fit: fn(&mut Self),
    /// Where its runs with no time limit count their code.
    code_room: Option<&'static CodeRoom>,
}

impl Machine {
    /// revm, and nothing else.
    pub fn new(spec: &ChainSpec) -> Self {
        Self::build(spec, None, |_| {})
    }

    #[cold]
    fn build(spec: &ChainSpec, rules: Option<Rules>, fit: fn(&mut Self)) -> Self {
        let evm =
            new_evm(spec, &BlockEnv { rules, ..BlockEnv::default() }, LentView::default(), ());
        let precompiles =
            Precompiles { all: evm.precompiles.clone(), repeats: None, tried: None, gas: 0 };
        let evm = evm.with_precompiles(precompiles);
        let (handler, spec) = (Watchful::default(), spec.clone());
        let mut machine = Self { evm: Box::new(evm), handler, spec, rules, fit, code_room: None };
        fit(&mut machine);
        machine
    }

    /// revm, but a precompile call or a hash that a transaction repeats is computed once.
    pub fn for_checks(spec: &ChainSpec) -> Self {
        Self::build(spec, None, |machine| {
            machine.code_room = Some(&code_room::FOR_CHECKS);
            machine.evm.precompiles.repeats = Some(Default::default());
            machine.replace(KECCAK256, Instruction::new(repeats::keccak));
        })
    }

    /// The rounds of Keccak that the last transaction took a machine [for checks](Self::for_checks).
    pub fn rounds_hashed(&self) -> usize {
        self.evm.ctx.journaled_state.database.0.hashes.rounds
    }

    /// A machine that gives the same results sooner, once it has run a contract a few times.
    pub fn quick(spec: &ChainSpec) -> Self {
        Self::build(spec, None, |machine| machine.use_stretches(false))
    }

    /// For tests: a quick machine that takes every short cut from its first transaction on.
    pub fn eager(spec: &ChainSpec) -> Self {
        Self::build(spec, None, |machine| machine.use_stretches(true))
    }

    fn use_stretches(&mut self, is_eager: bool) {
        self.handler.stretches = Some(Box::new(Stretches::new(is_eager)));
        self.evm.ctx.journaled_state.database.0.lends_digests = true;
        self.replace(KECCAK256, Instruction::new(digests::keccak));
    }

    /// A machine that answers any question about the block's number by asking its view for a block
    /// hash, which the view must refuse. It asks for that of [`ASKED_TIME`] when it reads the time.
    pub(crate) fn numberless(spec: &ChainSpec) -> Self {
        Self::build(spec, None, Self::hide_number)
    }

    fn hide_number(&mut self) {
        self.code_room = Some(&code_room::FOR_REHEARSALS);
        for opcode in [NUMBER, BLOCKHASH] {
            let abort = Instruction::new(|context| {
                Host::block_hash(context.host, 0);
                Err(InstructionResult::FatalExternalError)
            });
            self.replace(opcode, abort);
        }
        let noting = Instruction::new(|context| {
            Host::block_hash(context.host, ASKED_TIME);
            block_info::timestamp(context)
        });
        self.replace(TIMESTAMP, noting);
    }

    fn replace(&mut self, opcode: u8, instruction: Instruction<EthInterpreter, Context<LentView>>) {
        environment::replace(&mut self.evm.instruction, opcode, instruction);
    }

    /// Whether the last transaction loaded the coinbase's account before its fee was paid in.
    pub(crate) fn used_coinbase(&self) -> bool {
        self.handler.used_coinbase.get()
    }

    /// The price of the precompiles that the last transaction computed.
    pub(crate) fn precompile_gas(&self) -> u64 {
        self.evm.precompiles.gas
    }

    /// Everything that a contract can ask about its block, for test suites that dictate what our
    /// chains keep constant. Each execution sets only the number and the timestamp.
    pub fn block_mut(&mut self) -> &mut context::BlockEnv {
        &mut self.evm.ctx.block
    }

    /// Runs `transaction` against `view`, and returns what it would change.
    pub fn execute(
        &mut self,
        view: &mut dyn StateView,
        env: &BlockEnv,
        transaction: &Transaction,
        sender: Address,
        checks: Checks,
    ) -> Result<Executed, Failure> {
        if env.rules != self.rules {
            *self = Self::build(&self.spec, env.rules, self.fit);
        }
        self.evm.precompiles.gas = 0;
        if transaction.is_system(env) {
            // It pays no fee, so a read of the coinbase is a true one.
            self.handler.used_coinbase.set(true);
            return system::execute(view, transaction, sender);
        }
        match allowlist::check_sender(view, env.rules, sender, transaction.envelope.is_create()) {
            Err(Failure::Unlisted(..)) if checks == Checks::Speculative && view.has_guessed() => {}
            verdict => verdict?,
        }
        self.evm.ctx.tx = transaction_env(transaction, sender);
        self.run(view, env, checks, |result, touched, view| {
            let writes = net_writes(touched, view)?;
            let (success, gas_used) = (result.is_success(), result.tx_gas_used());
            let logs = if success { result.into_logs() } else { Vec::new() };
            Ok(Executed { outcome: Outcome { success, gas_used, logs }, writes })
        })
    }

    /// One of an estimate's runs. `bend` changes the rules as a sandbox does, so the machine is then for nothing else.
    pub(crate) fn gauge(
        &mut self,
        view: &mut dyn StateView,
        env: &BlockEnv,
        tx: TxEnv,
        bend: impl FnOnce(&mut context::CfgEnv, &mut context::BlockEnv),
    ) -> Result<(ExecutionResult, Gauge), Failure> {
        if env.rules != self.rules {
            *self = Self::build(&self.spec, env.rules, self.fit);
        }
        self.handler.gauge = Some(Gauge::new(&tx));
        let context = &mut self.evm.ctx;
        context.tx = tx;
        bend(&mut context.cfg, &mut context.block);
        let result = self.run(view, env, Checks::All, |result, _, _| Ok(result));
        Ok((result?, self.handler.gauge.take().expect("it was set above")))
    }

    /// Runs the context's transaction. `conclude` also gets the accounts that it touched, and the view.
    #[inline]
    fn run<T>(
        &mut self,
        view: &mut dyn StateView,
        env: &BlockEnv,
        checks: Checks,
        conclude: impl FnOnce(ExecutionResult, &EvmState, &mut LentView) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.handler.supervised = view.time_left().is_some();
        self.evm.precompiles.repeats.iter_mut().for_each(|repeats| *repeats = Default::default());
        let context = &mut self.evm.ctx;
        context.block.number = U256::from(env.number);
        context.block.timestamp = U256::from(env.timestamp);
        context.cfg.disable_balance_check = checks == Checks::Speculative;
        // SAFETY: only the lifetime changes. The pointer is set on every entry before anything is
        // read, and is followed only within this call, during which `view` stays borrowed.
        let view: NonNull<dyn StateView> = unsafe { std::mem::transmute(NonNull::from(view)) };
        let lent = &mut context.journaled_state.database.0;
        (lent.view, lent.hashes) = (Some(view), Hashes::default());
        lent.code = self.code_room.filter(|_| !self.handler.supervised).map(CodeRoom::share);
        lent.digests().into_iter().for_each(|it| it.begin(self.spec.under(env.rules).fork));

        let result = self.transact(checks);

        let context = &mut self.evm.ctx;
        context.error = Ok(());
        let gas = result.as_ref().map_or(context.tx.gas_limit, ExecutionResult::tx_gas_used);
        let journal = &mut context.journaled_state;
        let mut touched = journal.finalize();
        let concluded = result.and_then(|it| conclude(it, &touched, &mut journal.database.0));
        touched.clear();
        touched.shrink_to(ACCOUNTS_KEPT);
        journal.inner.state = touched;
        (journal.database.0.view, journal.database.0.code) = (None, None);
        if gas > BUFFERS_KEPT_GAS {
            self.drop_buffers();
        }
        concluded
    }

    fn drop_buffers(&mut self) {
        self.evm.frame_stack = Default::default();
        let context = &mut self.evm.ctx;
        context.local = Default::default();
        let journal = &mut context.journaled_state.inner;
        (journal.transient_storage, journal.journal, journal.logs) = Default::default();
        self.evm.precompiles.repeats.iter_mut().for_each(|repeats| *repeats = Default::default());
    }

    fn transact(&mut self, checks: Checks) -> Result<ExecutionResult, Failure> {
        let context = &mut self.evm.ctx;
        let base_fee = context.block.basefee;
        if checks == Checks::Speculative {
            // With its balance check off, revm panics on a cost that overflows.
            let tx = &context.tx;
            tx.max_balance_spending().map_err(|invalid| refusal(&invalid, tx, base_fee))?;
            // Setting the nonce, unlike ignoring it, also predicts a new contract's address and the
            // fate of the sender's own authorizations.
            context.journaled_state.load_account(tx.caller)?;
            let sender = context.journaled_state.inner.state.get_mut(&tx.caller);
            sender.expect("loaded above").info.nonce = tx.nonce;
        }
        self.handler.run(&mut *self.evm).map_err(|error| match error {
            EVMError::Database(Unavailable) => Failure::Unavailable,
            EVMError::Transaction(invalid) => refusal(&invalid, &self.evm.ctx.tx, base_fee).into(),
            other => Refusal::Invalid(format!("execution failed: {other}")).into(),
        })
    }
}

/// Mainnet's rules, one observation, and [`supervision`] for a view that wants it.
#[derive(Default)]
struct Watchful {
    used_coinbase: Cell<bool>,
    supervised: bool,
    stretches: Option<Box<Stretches>>,
    gauge: Option<Gauge>,
}

impl Handler for Watchful {
    type Evm = Evm<LentView>;
    type Error = EVMError<Unavailable>;
    type HaltReason = HaltReason;

    fn run_exec_loop(
        &mut self,
        evm: &mut Self::Evm,
        first: FrameInit,
    ) -> Result<FrameResult, Self::Error> {
        let stretches = self.stretches.as_deref_mut();
        match &mut self.gauge {
            Some(gauge) => supervision::run(evm, stretches, gauge, first),
            None if self.supervised || stretches.is_some() => {
                supervision::run(evm, stretches, &mut (), first)
            }
            None => MainnetHandler::default().run_exec_loop(evm, first),
        }
    }

    fn reward_beneficiary(
        &self,
        evm: &mut Self::Evm,
        result: &mut FrameResult,
    ) -> Result<(), Self::Error> {
        let context = &mut evm.ctx;
        self.used_coinbase
            .set(context.journaled_state.inner.state.contains_key(&context.block.beneficiary));
        Ok(post_execution::reward_beneficiary(context, result.gas())?)
    }
}

/// The caller's view, for the length of one execution. revm's context owns its database, so a
/// plain borrow would mean building a new EVM for every transaction.
#[derive(Default)]
pub(crate) struct LentView {
    view: Option<NonNull<dyn StateView>>,
    code: Option<CodeShare>,
    lends_digests: bool,
    /// Used only by a checker's machine.
    pub hashes: Hashes,
}

impl LentView {
    fn view(&mut self) -> &mut dyn StateView {
        // SAFETY: `Machine::run` sets the pointer from an exclusive borrow that outlives every
        // read.
        unsafe { self.view.expect("reads happen only during an execution").as_mut() }
    }
}

impl StateView for LentView {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        let value = self.view().get(key)?;
        if let (Value::Code(code), Some(share)) = (&value, &mut self.code) {
            share.add(code.len());
        }
        Ok(value)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.view().block_hash(number)
    }

    fn time_left(&mut self) -> Option<Duration> {
        self.view().time_left()
    }

    fn has_guessed(&self) -> bool {
        // SAFETY: as in `Self::view`.
        self.view.is_some_and(|view| unsafe { view.as_ref() }.has_guessed())
    }

    fn digests(&mut self) -> Option<&mut Digests> {
        if self.lends_digests { self.view().digests() } else { None }
    }

    fn hash_of(&self, input: &[u8]) -> Option<B256> {
        // SAFETY: as in `Self::view`.
        unsafe { self.view?.as_ref() }.hash_of(input)
    }
}
