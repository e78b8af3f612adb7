//! `eth_simulateV1`'s calls, each of which runs on what the earlier ones wrote.

use alloy_consensus::{SignableTransaction, TxEnvelope, TxType};
use alloy_primitives::{Address, B256, Bytes, Log, Signature, U256, keccak256};
use alloy_rpc_types_eth::TransactionRequest;
use forewarn_types::{Account, Key, Refusal, TRANSACTION_GAS_MAX, Value, check_deadline};
use revm::Inspector;
use revm::bytecode::opcode::{CALL, CALLCODE, DELEGATECALL, GAS, STATICCALL};
use revm::context::TxEnv;
use revm::context::result::{HaltReason, InvalidTransaction as Invalid};
use revm::interpreter::interpreter_types::Jumps;
use revm::interpreter::{
    CallInputs, CallOutcome, CreateInputs, CreateOutcome, Interpreter, InterpreterResult,
    SuccessOrHalt,
};

use super::meter::meter;
use super::{CallError, Context, Result, Sandbox, output};
use crate::Failure;
use crate::allowlist::check_sender;

/// The contract that moves of ether are ascribed to, by ERC-7528.
const ETHER: Address = Address::repeat_byte(0xee);
/// What a log counts for against the size of a trace, besides its data.
const LOG_BYTES: usize = 700;

pub struct Simulated {
    /// With a signature of zeros.
    pub transaction: TxEnvelope,
    pub sender: Address,
    pub gas_used: u64,
    /// Before refunds.
    pub gas_spent: u64,
    /// The same, without what aborted frames had left. That bought no work.
    pub gas_worked: u64,
    pub logs: Vec<Log>,
    /// What it returned, or why it reverted or halted.
    pub output: Result<Bytes>,
    pub frames: Frames,
}

/// What any of a call's frames did.
#[derive(Clone, Copy, Default)]
pub struct Frames {
    pub failed: bool,
    pub ran_out: bool,
    /// Other than to pass it all on.
    pub read_gas: bool,
}

#[derive(Clone, Copy, Default)]
pub struct SimulationOptions {
    /// Holds a call to its nonce and deadline, the base fee, a transaction's gas cap and the allowlists.
    pub validates: bool,
    /// Logs each move of ether as an ERC-20 transfer.
    pub traces_transfers: bool,
    /// The block's.
    pub time_ms: u64,
}

impl Sandbox<'_> {
    /// Runs a call with at most `gas_max`, and keeps its writes. Fails only if it cannot be in a block.
    pub fn simulate(
        &mut self,
        request: TransactionRequest,
        gas_max: u64,
        options: SimulationOptions,
    ) -> Result<Simulated> {
        self.is_simulating = true;
        let (nonce, gas, names_price) = (request.nonce, request.gas, request.gas_price.is_some());
        let is_capped = options.validates && request.gas.is_none();
        let cap = TRANSACTION_GAS_MAX;
        let mut tx = self.prepare(request, if is_capped { gas_max.min(cap) } else { gas_max })?;
        tx.nonce = nonce.unwrap_or(tx.nonce);
        if !names_price {
            tx.tx_type = tx.tx_type.max(TxType::Eip1559 as u8);
            tx.gas_priority_fee.get_or_insert(0);
        }
        if !options.validates {
            let key = Key::Account(tx.caller);
            let sender = Account { nonce: tx.nonce, ..self.state.read(&key)?.account() };
            self.state.extend(nonce.map(|_| (key, Value::Account(sender))));
        } else {
            let named = TxEnv { gas_limit: gas.unwrap_or(tx.gas_limit), ..tx.clone() };
            self.validate(&named, options.time_ms)?;
        }
        if let Some(named) = gas.filter(|named| *named > tx.gas_limit) {
            self.check_funds(&tx, named)?;
        }
        let mut logger = Logger { traces_transfers: options.traces_transfers, ..Logger::default() };
        let ran = self.inspect(tx.clone(), &mut logger)?;
        self.keep(&ran)?;
        self.state.meter.traced += 2 * ran.result.output().map_or(0, |output| output.len());
        self.state.meter.check()?;
        let gas_used = ran.result.tx_gas_used();
        let gas_spent = ran.result.gas().total_gas_spent().max(gas_used);
        Ok(Simulated {
            sender: tx.caller,
            transaction: unsigned(tx),
            gas_used,
            gas_spent,
            gas_worked: gas_spent.saturating_sub(logger.forfeited),
            logs: logger.logs,
            output: output(ran.result, self.state.meter.last_step),
            frames: logger.frames,
        })
    }

    /// The chain's rules that a call is spared, but for those on signatures and senders with code.
    fn validate(&mut self, tx: &TxEnv, time_ms: u64) -> Result<()> {
        check_deadline(&tx.access_list, time_ms).map_err(|refusal| {
            CallError::Failed(match refusal {
                // A send's words are final, but this block's time may be ahead of the chain's.
                Refusal::Expired { .. } => "transaction expired in this simulated block, though the chain may still apply it".into(),
                other => other.to_string(),
            })
        })?;
        let (gas_limit, cap) = (tx.gas_limit, TRANSACTION_GAS_MAX);
        if tx.gas_price < self.base_fee().into() {
            return Err(self.explain(Invalid::GasPriceLessThanBasefee.into(), tx));
        } else if gas_limit > cap {
            return Err(
                self.explain(Invalid::TxGasLimitGreaterThanCap { gas_limit, cap }.into(), tx)
            );
        }
        let listed = check_sender(&mut self.state, self.env.rules, tx.caller, tx.kind.is_create());
        listed.map_err(|failure| match failure {
            Failure::Unlisted(refusal, _) => CallError::Failed(refusal.to_string()),
            _ => self.state.failure(),
        })
    }
}

fn unsigned(tx: TxEnv) -> TxEnvelope {
    let signature = Signature::new(U256::ZERO, U256::ZERO, false);
    let authorizations = tx.authorization_list.into_iter().map(|authorization| {
        authorization.left_or_else(|recovered| recovered.into_parts().0.into_signed(signature))
    });
    let request = TransactionRequest {
        to: Some(tx.kind),
        gas: Some(tx.gas_limit),
        gas_price: tx.gas_priority_fee.is_none().then_some(tx.gas_price),
        max_fee_per_gas: tx.gas_priority_fee.and(Some(tx.gas_price)),
        max_priority_fee_per_gas: tx.gas_priority_fee,
        value: Some(tx.value),
        input: tx.data.into(),
        nonce: Some(tx.nonce),
        chain_id: tx.chain_id,
        access_list: (tx.tx_type != TxType::Legacy as u8).then_some(tx.access_list),
        authorization_list: (tx.tx_type == TxType::Eip7702 as u8).then(|| authorizations.collect()),
        ..TransactionRequest::default()
    };
    request.build_typed_tx().expect("it has every field").into_signed(signature).into()
}

/// Keeps the logs and transfers of the frames that succeed, in order.
#[derive(Default)]
struct Logger {
    traces_transfers: bool,
    logs: Vec<Log>,
    /// For each open frame, how many came before it.
    marks: Vec<usize>,
    /// The gas left to frames that aborted, other than for lack of it.
    forfeited: u64,
    frames: Frames,
    /// The last instruction was `GAS`.
    is_after_gas: bool,
}

impl Logger {
    fn transfer(&mut self, at: usize, from: Address, to: Address, value: U256) {
        if self.traces_transfers && !value.is_zero() {
            let topics = vec![
                keccak256("Transfer(address,address,uint256)"),
                from.into_word(),
                to.into_word(),
            ];
            self.logs.insert(at, Log::new_unchecked(ETHER, topics, B256::from(value).into()));
        }
    }

    fn close(
        &mut self,
        end: &InterpreterResult,
        payer: Address,
        payee: Option<Address>,
        value: U256,
    ) {
        let halt = SuccessOrHalt::from(end.result).to_halt();
        self.frames.failed |= !end.is_ok();
        self.frames.ran_out |= matches!(halt, Some(HaltReason::OutOfGas(_)));
        self.forfeited += match halt {
            None | Some(HaltReason::OutOfGas(_)) => 0,
            // Its price is not known, so only the time limit bounds its work.
            Some(HaltReason::PrecompileError) => end.gas.limit(),
            Some(_) => end.gas.remaining(),
        };
        let mark = self.marks.pop().unwrap_or_default();
        match payee.filter(|_| end.is_ok()) {
            Some(payee) => self.transfer(mark, payer, payee, value),
            None => self.logs.truncate(mark),
        }
    }
}

impl Inspector<Context<'_, '_>> for Logger {
    fn step(&mut self, interpreter: &mut Interpreter, _: &mut Context) {
        let opcode = interpreter.bytecode.opcode();
        let calls = matches!(opcode, CALL | CALLCODE | DELEGATECALL | STATICCALL);
        self.frames.read_gas |= std::mem::replace(&mut self.is_after_gas, opcode == GAS) && !calls;
    }

    fn call(&mut self, _: &mut Context, _: &mut CallInputs) -> Option<CallOutcome> {
        self.marks.push(self.logs.len());
        None
    }

    fn call_end(&mut self, _: &mut Context, call: &CallInputs, end: &mut CallOutcome) {
        let value = call.transfer_value().unwrap_or_default();
        self.close(&end.result, call.caller, Some(call.target_address), value);
    }

    fn create(&mut self, _: &mut Context, _: &mut CreateInputs) -> Option<CreateOutcome> {
        self.marks.push(self.logs.len());
        None
    }

    fn create_end(&mut self, _: &mut Context, create: &CreateInputs, end: &mut CreateOutcome) {
        self.close(&end.result, create.caller(), end.address, create.value());
    }

    fn log(&mut self, context: &mut Context, log: Log) {
        meter(context).traced += LOG_BYTES + 2 * log.data.data.len();
        self.logs.push(log);
    }

    fn selfdestruct(&mut self, contract: Address, heir: Address, value: U256) {
        self.transfer(self.logs.len(), contract, heir, value);
    }
}
