//! Answers "what if": calls, gas estimates, access lists and traces on a private copy of a state.
//!
//! Nothing computed here is ever a result of the chain, so the sandbox may bend rules that
//! [`crate::Machine`] must keep: any sender, no fee, more gas, overridden state.

mod estimate;
mod halt;
mod meter;
mod overlay;
mod simulate;
mod trace;

use std::time::Instant;

use alloy_consensus::TxType;
use alloy_primitives::{Bytes, TxKind, U256};
use alloy_rpc_types_eth::state::StateOverride;
use alloy_rpc_types_eth::{AccessListResult, BlockOverrides, TransactionRequest};
use forewarn_types::{Account, BlockEnv, BlockSpec, ChainSpec, Key, Rules, Value};
use revm::context::result::{
    EVMError, ExecutionResult, HaltReason, InvalidTransaction as Invalid, ResultAndState,
};
use revm::context::{self, CfgEnv, TxEnv};
use revm::context_interface::either::Either;
use revm::context_interface::transaction::AuthorizationTr;
use revm::handler::MainnetContext;
use revm::inspector::NoOpInspector;
use revm::precompile::{PrecompileSpecId, Precompiles};
use revm::{InspectEvm, Inspector};
use revm_inspectors::access_list::AccessListInspector;

pub use self::estimate::RulesAt;
use self::halt::LastStep;
use self::meter::{Meter, Room, Watch};
use self::overlay::Overlay;
pub use self::simulate::{Frames, Simulated, SimulationOptions};
pub use self::trace::{OpcodeOptions, PrestateOptions, Tracer};
use crate::Machine;
use crate::environment::{Evm, new_evm, spec_id};
use crate::refusal::refusal;
use crate::view::{StateView, Unavailable, ViewDatabase};

/// An access list changes the gas left, which may change the path taken, and so the list.
const ACCESS_LIST_ROUNDS_MAX: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The request contradicts itself, or asks for something that this chain lacks.
    #[error("{0}")]
    BadRequest(String),
    /// The call could not start, or halted. In geth's words.
    #[error("{0}")]
    Failed(String),
    #[error("execution reverted{}", reason(.0))]
    Reverted(Bytes),
    #[error("execution aborted (timeout)")]
    TimedOut,
    #[error("there is no room for it now")]
    NoRoom,
    #[error("state is unavailable")]
    Unavailable,
}

/// What Solidity's `require` or a panic left in `output`, after a colon; else nothing.
fn reason(output: &[u8]) -> String {
    use alloy_sol_types::{Panic, Revert, SolError};
    if let Ok(revert) = Revert::abi_decode(output) {
        format!(": {}", revert.reason)
    } else if let Ok(panic) = Panic::abi_decode(output) {
        format!(": {}", panic.as_geth_str())
    } else {
        String::new()
    }
}

type Result<T> = std::result::Result<T, CallError>;
type Context<'o, 'v> = MainnetContext<ViewDatabase<&'o mut Overlay<'v>>>;

pub struct Sandbox<'v> {
    spec: ChainSpec,
    env: BlockEnv,
    block: BlockOverrides,
    state: Overlay<'v>,
    gas_max: u64,
    /// The logs of the transactions that have been replayed.
    logs_before: u64,
    /// Whether its calls are those of a simulated block, which all see its base fee.
    is_simulating: bool,
    /// For an estimate's runs, if it is [brief](Self::keep_brief).
    machine: Option<&'v mut Machine>,
    runs: usize,
}

impl<'v> Sandbox<'v> {
    /// `view` is the state after block `height`. A call gets at most `gas_max`, and is stopped at
    /// `deadline`, or when `room` refuses it more memory.
    pub fn new(
        spec: &ChainSpec,
        env: BlockEnv,
        height: u64,
        view: &'v mut dyn StateView,
        gas_max: u64,
        deadline: Instant,
        room: Room<'v>,
    ) -> Self {
        let state = Overlay::new(view, height, Meter::new(deadline, room));
        Self {
            spec: spec.clone(),
            env,
            block: BlockOverrides::default(),
            state,
            gas_max,
            logs_before: 0,
            is_simulating: false,
            machine: None,
            runs: 0,
        }
    }

    /// For what runs from now on.
    pub fn set_rules(&mut self, rules: Option<Rules>) {
        self.env.rules = rules;
    }

    pub fn spec(&self) -> BlockSpec {
        self.spec.under(self.env.rules)
    }

    /// How often it has run the EVM.
    pub fn runs(&self) -> usize {
        self.runs
    }

    /// Values that the view would give, to save asking it. Call this before anything else.
    pub fn preload(&mut self, values: impl IntoIterator<Item = (Key, Value)>) {
        self.state.extend(values);
    }

    /// Stops what runs from now on at `timeout`, if that comes before the deadline.
    pub fn hurry(&mut self, timeout: Option<Instant>) {
        self.state.meter.timeout = timeout;
    }

    /// For a sandbox with a deadline of a few milliseconds, and no overrides of its block. It fails at once, rather
    /// than call a precompile that could outlast that.
    ///
    /// An estimate then takes its successful runs from `machine`, which must serve nothing else. The deadline alone
    /// bounds their memory.
    pub fn keep_brief(&mut self, machine: &'v mut Machine) {
        (self.state.meter.is_brief, self.machine) = (true, Some(machine));
    }

    pub fn override_state(&mut self, overrides: StateOverride) -> Result<()> {
        let precompiles =
            Precompiles::new(PrecompileSpecId::from_spec_id(spec_id(self.spec().fork)));
        let mut recoded = overrides.iter().filter(|(_, account)| account.code.is_some());
        if let Some((address, _)) = recoded.find(|(address, _)| precompiles.contains(address)) {
            let message =
                format!("account {address} is a precompile, whose code cannot be overridden");
            return Err(CallError::BadRequest(message));
        }
        let replaced = overrides.iter().filter(|(_, account)| account.state.is_some());
        self.state.wipe(replaced.map(|(address, _)| *address).collect());
        overrides.into_iter().try_for_each(|(address, account)| self.state.set(address, account))
    }

    pub fn override_block(&mut self, mut overrides: BlockOverrides) {
        self.state.block_hashes = overrides.block_hash.take().unwrap_or_default();
        self.block = overrides;
    }

    /// `eth_call`: the bytes that the call returns.
    pub fn call(&mut self, request: TransactionRequest) -> Result<Bytes> {
        let names_gas = request.gas.is_some();
        let tx = self.prepare(request, self.gas_max)?;
        let result = self.run(tx.clone(), NoOpInspector)?;
        if let (false, ExecutionResult::Halt { reason: HaltReason::OutOfGas(_), .. }) =
            (names_gas, &result)
            && tx.gas_limit < self.gas_max
        {
            self.check_funds(&tx, self.gas_max)?;
        }
        output(result, self.state.meter.last_step)
    }

    /// `eth_createAccessList`. A revert is part of the answer, not an error.
    pub fn access_list(&mut self, request: TransactionRequest) -> Result<AccessListResult> {
        let mut tx = self.prepare_to_sign(request, self.gas_max)?;
        tx.tx_type = tx.tx_type.max(TxType::Eip2930 as u8);
        for round in 0..ACCESS_LIST_ROUNDS_MAX {
            let mut inspector = AccessListInspector::new(tx.access_list.clone());
            let result = self.inspect(tx.clone(), &mut inspector)?.result;
            // As in geth, an entry for an account that is warm anyway stays only if it is used.
            if round == 0 {
                let given = tx.access_list.len();
                tx.access_list.0.retain(|item| !inspector.excluded().contains(&item.address));
                if tx.access_list.len() < given {
                    continue;
                }
            }
            let access_list = inspector.into_access_list();
            if access_list == tx.access_list {
                let gas_used = U256::from(result.tx_gas_used());
                let error =
                    output(result, self.state.meter.last_step).err().map(|error| error.to_string());
                return Ok(AccessListResult { access_list, gas_used, error });
            }
            tx.access_list = access_list;
        }
        Err(CallError::Failed("the access list does not settle: it depends on the gas left".into()))
    }

    /// Fills in what `request` leaves out, and like geth takes its nonce from the state.
    /// Its gas is at most `gas_max`, and unless the request
    /// names it, at most what the sender can pay for.
    fn prepare(&mut self, request: TransactionRequest, gas_max: u64) -> Result<TxEnv> {
        check_request(&request, self.spec.chain_id)?;
        let dynamic = request.has_eip1559_fields();
        let data = request.input.into_input();
        let authorizations = request.authorization_list.unwrap_or_default();
        let kind = request.to.unwrap_or(TxKind::Create);
        let tx_type = match () {
            _ if !authorizations.is_empty() => TxType::Eip7702,
            _ if dynamic => TxType::Eip1559,
            _ if request.access_list.is_some() => TxType::Eip2930,
            _ => TxType::Legacy,
        };

        let tip = request.max_priority_fee_per_gas.or(request.gas_price).unwrap_or(0);
        let least = if tip == 0 { 0 } else { tip.saturating_add(self.base_fee().into()) };
        let gas_price = request.gas_price.or(request.max_fee_per_gas).unwrap_or(least);
        let caller = request.from.unwrap_or_default();
        let sender = self.state.read(&Key::Account(caller))?.account();
        let mut tx = TxEnv {
            tx_type: tx_type as u8,
            caller,
            gas_limit: gas_max.min(self.gas_max),
            gas_price,
            kind,
            value: request.value.unwrap_or_default(),
            data: data.unwrap_or_default(),
            nonce: sender.nonce,
            chain_id: Some(self.spec.chain_id),
            access_list: request.access_list.unwrap_or_default(),
            gas_priority_fee: (tx_type >= TxType::Eip1559).then_some(tip),
            blob_hashes: Vec::new(),
            max_fee_per_blob_gas: 0,
            authorization_list: (authorizations.into_iter())
                .map(|signed| Either::Right(signed.into_recovered()))
                .collect(),
        };
        let gas = match request.gas {
            Some(gas) => gas,
            None => self.affordable_gas(&tx)?,
        };
        tx.gas_limit = tx.gas_limit.min(gas);
        Ok(tx)
    }

    /// The same for a transaction that may be signed ahead of its turn. Its nonce decides whether its sender's own
    /// authorizations count, and where it creates a contract.
    fn prepare_to_sign(&mut self, request: TransactionRequest, gas_max: u64) -> Result<TxEnv> {
        if request.authorization_list.as_ref().is_some_and(Vec::is_empty) {
            return Err(CallError::Failed("EIP-7702 transaction with empty auth list".into()));
        }
        let nonce = request.nonce;
        let mut tx = self.prepare(request, gas_max)?;
        let own = tx.authorization_list.iter().find(|it| it.authority() == Some(tx.caller));
        let nonce = nonce.or(own.map(|it| it.nonce().saturating_sub(1)));
        if let Some(nonce) = nonce.filter(|nonce| tx.nonce < *nonce && *nonce < u64::MAX) {
            let key = Key::Account(tx.caller);
            let sender = Account { nonce, ..self.state.read(&key)?.account() };
            self.state.extend([(key, Value::Account(sender))]);
            tx.nonce = nonce;
        }
        Ok(tx)
    }

    fn affordable_gas(&mut self, tx: &TxEnv) -> Result<u64> {
        let balance = self.state.read(&Key::Account(tx.caller))?.account().balance;
        let gas = balance.saturating_sub(tx.value).checked_div(U256::from(tx.gas_price));
        Ok(gas.map_or(u64::MAX, |gas| gas.saturating_to()))
    }

    /// Gas that was cut to fit the sender's funds must not be blamed for the lack of them.
    fn check_funds(&mut self, tx: &TxEnv, gas: u64) -> Result<()> {
        let balance = self.state.read(&Key::Account(tx.caller))?.account().balance;
        let fee = (U256::from(gas) * U256::from(tx.gas_price)).saturating_add(tx.value);
        if fee <= balance {
            return Ok(());
        }
        let lack = Invalid::LackOfFundForMaxFee { fee: fee.into(), balance: balance.into() };
        Err(self.explain(lack.into(), tx))
    }

    fn base_fee(&self) -> u64 {
        self.block.base_fee.map_or(self.spec().base_fee, |fee| fee.saturating_to())
    }

    /// A halt is an error, unless more gas could avoid it.
    fn run<I>(&mut self, tx: TxEnv, inspector: I) -> Result<ExecutionResult>
    where
        I: for<'o> Inspector<Context<'o, 'v>>,
    {
        match self.inspect(tx, inspector)?.result {
            ExecutionResult::Halt { reason, .. } if !matches!(reason, HaltReason::OutOfGas(_)) => {
                Err(CallError::Failed(self.state.meter.last_step.explain(reason.into())))
            }
            result => Ok(result),
        }
    }

    fn inspect<I>(&mut self, tx: TxEnv, inspector: I) -> Result<ResultAndState>
    where
        I: for<'o> Inspector<Context<'o, 'v>>,
    {
        self.state.meter.check()?;
        self.runs += 1;
        let ran = self.evm(&tx, (Watch::default(), inspector)).inspect_tx(tx.clone());
        self.state.meter.check()?;
        if let Err(EVMError::Transaction(
            Invalid::CallGasCostMoreThanGasLimit { initial_gas: gas, .. }
            | Invalid::GasFloorMoreThanGasLimit { gas_floor: gas, .. },
        )) = ran
        {
            self.check_funds(&tx, gas)?;
        }
        ran.map_err(|error| self.explain(error, &tx))
    }

    /// Spares `tx` the rules that only a block's transactions must keep.
    fn bend(&self, tx: &TxEnv) -> impl FnOnce(&mut CfgEnv, &mut context::BlockEnv) + use<> {
        // As in geth, a call that names no fee pays none.
        let is_free = tx.gas_price == 0;
        let base_fee = if is_free && !self.is_simulating { 0 } else { self.base_fee() };
        move |cfg, block| {
            cfg.disable_base_fee = is_free;
            cfg.disable_eip3607 = true;
            cfg.disable_block_gas_limit = true;
            cfg.tx_gas_limit_cap = Some(u64::MAX);
            block.basefee = base_fee;
        }
    }

    fn evm<I>(&mut self, tx: &TxEnv, inspector: I) -> Evm<&mut Overlay<'v>, I> {
        let bend = self.bend(tx);
        let mut evm = new_evm(&self.spec, &self.env, &mut self.state, inspector);
        let (block, overrides) = (&mut evm.ctx.block, &self.block);
        bend(&mut evm.ctx.cfg, block);
        block.number = overrides.number.unwrap_or(block.number);
        block.timestamp = overrides.time.map_or(block.timestamp, U256::from);
        block.gas_limit = overrides.gas_limit.unwrap_or(block.gas_limit);
        block.beneficiary = overrides.coinbase.unwrap_or(block.beneficiary);
        block.prevrandao = overrides.random.or(block.prevrandao);
        if let Some((fee, blobs)) =
            overrides.blob_base_fee.zip(block.blob_excess_gas_and_price.as_mut())
        {
            blobs.blob_gasprice = fee.saturating_to();
        }
        evm
    }

    fn explain(&self, error: EVMError<Unavailable>, tx: &TxEnv) -> CallError {
        match error {
            EVMError::Database(Unavailable) => self.state.failure(),
            EVMError::Transaction(invalid) => {
                CallError::Failed(refusal(&invalid, tx, self.base_fee()).to_string())
            }
            other => CallError::Failed(other.to_string()),
        }
    }
}

/// The gas of a plain transfer, and the least of any transaction.
const TRANSFER_GAS: u64 = 21_000;

fn output(result: ExecutionResult, last: LastStep) -> Result<Bytes> {
    match result {
        ExecutionResult::Success { output, .. } => Ok(output.into_data()),
        ExecutionResult::Revert { output, .. } => Err(CallError::Reverted(output)),
        ExecutionResult::Halt { reason, .. } => Err(CallError::Failed(last.explain(reason.into()))),
    }
}

/// Refuses fields that contradict each other, or the chain.
pub fn check_request(request: &TransactionRequest, chain_id: u64) -> Result<()> {
    let authorizes = request.authorization_list.as_ref().is_some_and(|list| !list.is_empty());
    Err(CallError::BadRequest(match request.chain_id {
        _ if request.has_eip1559_fields() && request.gas_price.is_some() => {
            "both gasPrice and (maxFeePerGas or maxPriorityFeePerGas) specified".into()
        }
        Some(have) if have != chain_id => {
            format!("chainId does not match node's (have={have}, want={chain_id})")
        }
        _ if request.input.unique_input().is_err() => {
            r#"both "data" and "input" are set and not equal"#.into()
        }
        _ if authorizes && request.to.is_none_or(|to| to.is_create()) => {
            "EIP-7702 transaction cannot be used to create contract".into()
        }
        _ => return Ok(()),
    }))
}
