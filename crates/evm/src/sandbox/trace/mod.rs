//! geth's built-in tracers, over committed transactions and over calls. A trace is JSON text.

mod calls;
mod opcodes;
mod prestate;

use alloy_primitives::Address;
use alloy_rpc_types_eth::TransactionRequest;
use alloy_rpc_types_trace::geth::CallConfig;
use forewarn_types::{Key, Transaction};
use revm::context::TxEnv;
use revm::context::result::ResultAndState;
use revm::inspector::NoOpInspector;
use serde::Serialize;

pub use self::opcodes::OpcodeOptions;
pub use self::prestate::PrestateOptions;
use super::{Result, Sandbox};
use crate::environment::transaction_env;
use crate::writes::net_writes;
use crate::{Executed, system};

#[derive(Clone, Copy)]
pub enum Tracer {
    Opcodes(OpcodeOptions),
    Calls(CallConfig),
    Prestate(PrestateOptions),
    Selectors,
    Nothing,
}

type Traced = (Vec<u8>, ResultAndState);

impl Sandbox<'_> {
    /// Runs a committed transaction and keeps its writes, to reach the state before the next.
    pub fn replay(&mut self, transaction: &Transaction, sender: Address) -> Result<()> {
        let tx = self.committed(transaction, sender)?;
        let ran = self.inspect(tx, NoOpInspector)?;
        self.keep(&ran)
    }

    /// Like [`Self::replay`], with a trace.
    pub fn trace_transaction(
        &mut self,
        transaction: &Transaction,
        sender: Address,
        tracer: Tracer,
    ) -> Result<Vec<u8>> {
        let tx = self.committed(transaction, sender)?;
        let (trace, ran) = self.trace(tx, tracer)?;
        self.keep(&ran).map(|()| trace)
    }

    pub fn trace_call(&mut self, request: TransactionRequest, tracer: Tracer) -> Result<Vec<u8>> {
        let tx = self.prepare(request, self.gas_max)?;
        self.trace(tx, tracer).map(|(trace, _)| trace)
    }

    /// What revm must run for a committed transaction. A system transaction runs no code. So its writes
    /// are made here, and it shows as a free and empty call, which moves its sender's nonce.
    fn committed(&mut self, transaction: &Transaction, sender: Address) -> Result<TxEnv> {
        let tx = transaction_env(transaction, sender);
        if !transaction.is_system(&self.env) {
            return Ok(tx);
        }
        let executed = system::execute(&mut self.state, transaction, sender);
        let Executed { outcome, writes } = executed.map_err(|_| self.state.failure())?;
        let writes = writes.into_iter().filter(|write| write.key != Key::Account(sender));
        self.state.extend(writes.map(|write| (write.key, write.new)));
        self.logs_before += outcome.logs.len() as u64;
        Ok(TxEnv { data: Default::default(), ..tx })
    }

    pub(super) fn keep(&mut self, ran: &ResultAndState) -> Result<()> {
        let writes = net_writes(&ran.state, &mut self.state).map_err(|_| self.state.failure())?;
        self.state.extend(writes.into_iter().map(|write| (write.key, write.new)));
        self.logs_before += ran.result.logs().len() as u64;
        Ok(())
    }

    fn trace(&mut self, tx: TxEnv, tracer: Tracer) -> Result<Traced> {
        match tracer {
            Tracer::Opcodes(options) => self.trace_opcodes(tx, options),
            Tracer::Calls(options) => self.trace_calls(tx, options),
            Tracer::Prestate(options) => self.trace_prestate(tx, options),
            Tracer::Selectors => self.trace_selectors(tx),
            Tracer::Nothing => Ok((b"{}".into(), self.inspect(tx, NoOpInspector)?)),
        }
    }
}

fn write(out: &mut Vec<u8>, value: impl Serialize) {
    serde_json::to_writer(out, &value).expect("a trace has a JSON form");
}
