//! `eth_simulateV1`: blocks that could follow a real one, as ethereum/execution-apis describes them.
//!
//! All of its calls share the gas, time and memory of one `eth_call`, so it is one read of a quota.

use std::collections::BTreeMap;
use std::mem::take;

use alloy_consensus::proofs::{calculate_receipt_root, calculate_transaction_root};
use alloy_consensus::transaction::Recovered;
use alloy_consensus::{BlockBody, Header, Receipt, ReceiptEnvelope, Transaction as _};
use alloy_eips::eip7685::EMPTY_REQUESTS_HASH;
use alloy_primitives::{B256, Bytes, U256, logs_bloom};
use alloy_rlp::Encodable;
use alloy_rpc_types_eth::simulate::{SimBlock, SimulatePayload};
use alloy_rpc_types_eth::{self as eth, BlockOverrides, BlockTransactions};
use forewarn_evm::{CallError, Sandbox, Simulated, SimulationOptions};
use forewarn_ledger::Ledger;
use forewarn_types::{BlockSpec, Fork, Rules, TRANSACTION_GAS_MAX};

use super::execute::run_after;
use crate::args::Simulation;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::{SIMULATED_BLOCKS_MAX, SIMULATED_CALLS_MAX};
use crate::protocol::Params;
use crate::request::Request;

const PAST_A_LIMIT: i32 = -38026;

pub(super) async fn simulate(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let Simulation(payload) = params.at_most(2)?.required(0)?;
    let (payload, id) = (payload.ok_or_else(too_long)?, params.optional(1)?.unwrap_or_default());
    let block = request.find_block(id).await?.ok_or_else(|| Error::no_such_block(id))?;
    let blocks = payload.block_state_calls.clone();
    let chain = Chain {
        hashes: BTreeMap::from([(block.number(), block.hash)]),
        parent: block.header.clone(),
        time_ms: block.timestamp_ms,
        rules: block.rules,
        ledger: request.ledger()?.clone(),
        gas_left: request.api.limits.call_gas_max,
        payload,
    };
    let env = block.env();
    drop(block);
    let job = |sandbox: &mut Sandbox| match chain.run(sandbox) {
        Ok(json) => Ok(Ok(json)),
        Err(Stop::Refused(error)) => Ok(Err(error)),
        Err(Stop::Sandbox(error)) => Err(error),
    };
    run_after(request, env, &blocks, job).await?
}

fn too_long() -> Error {
    let message = format_args!(
        "too many blocks or calls: a simulation may span {SIMULATED_BLOCKS_MAX} blocks, with \
         {SIMULATED_CALLS_MAX} calls in all"
    );
    Error::new(PAST_A_LIMIT, message)
}

enum Stop {
    /// With one of this method's own codes.
    Refused(Error),
    Sandbox(CallError),
}

type Step<T> = std::result::Result<T, Stop>;

fn refuse<T>(code: i32, message: impl std::fmt::Display) -> Step<T> {
    Err(Stop::Refused(Error::new(code, message)))
}

impl From<CallError> for Stop {
    fn from(error: CallError) -> Self {
        const CODES: [(&str, i32); 7] = [
            ("nonce too low", -38010),
            ("nonce too high", -38011),
            ("max fee per gas less than block base fee", -38012),
            ("intrinsic gas too low", -38013),
            ("insufficient gas for floor", -38013),
            ("insufficient funds", -38014),
            ("max initcode size exceeded", -38025),
        ];
        let message = error.to_string();
        let known = CODES.iter().find(|(words, _)| message.starts_with(words));
        known.map_or(Self::Sandbox(error), |&(_, code)| Self::Refused(Error::new(code, message)))
    }
}

/// The simulated chain so far.
#[derive(Clone)]
struct Chain {
    payload: SimulatePayload,
    parent: Header,
    /// These two are the newest block's.
    time_ms: u64,
    rules: Option<Rules>,
    ledger: Ledger,
    hashes: BTreeMap<u64, B256>,
    gas_left: u64,
}

impl Chain {
    fn run(mut self, sandbox: &mut Sandbox) -> Step<Json> {
        let (mut json, last) = (Json::default(), self.parent.number + SIMULATED_BLOCKS_MAX);
        json.raw("[");
        for block in take(&mut self.payload.block_state_calls) {
            let (wanted, parent) =
                (block.block_overrides.as_ref().and_then(|it| it.number), self.parent.number);
            let number = wanted.map_or(parent + 1, |number| number.saturating_to());
            if number <= parent {
                return refuse(
                    -38020,
                    format!("block numbers must be in order: {number} <= {parent}"),
                );
            } else if number > last {
                return Err(Stop::Refused(too_long()));
            }
            // Empty blocks fill a gap.
            for block in (parent + 1..number).map(|_| SimBlock::default()).chain([block]) {
                let calls = self.extend(sandbox, block)?;
                self.write_newest(json.element(), &calls);
            }
        }
        json.raw("]");
        Ok(json)
    }

    /// The next block's header, but for what its calls decide. The sandbox gets the rules for its time.
    fn open(&mut self, sandbox: &mut Sandbox, overrides: &BlockOverrides) -> Step<Header> {
        let parent = &self.parent;
        let timestamp = overrides.time.unwrap_or(parent.timestamp.saturating_add(1));
        if timestamp < parent.timestamp {
            return refuse(
                -38021,
                format!("block timestamps must be in order: {timestamp} < {}", parent.timestamp),
            );
        }
        self.time_ms = self.time_ms.max(timestamp.saturating_mul(1000));
        let rules = self.ledger.rules_after(self.rules, self.time_ms);
        let (before, spec) = (sandbox.spec(), self.ledger.spec().under(rules));
        self.rules = rules;
        sandbox.set_rules(rules);
        // An override lasts until the rules change that figure.
        let changed = |of: fn(&BlockSpec) -> u64| Some(of(&spec)).filter(|it| *it != of(&before));
        let gas_limit = changed(|it| it.block_gas_limit).unwrap_or(parent.gas_limit);
        let base_fee = changed(|it| it.base_fee).or(parent.base_fee_per_gas);
        let base_fee = base_fee.filter(|_| self.payload.validation).unwrap_or(0);
        Ok(Header {
            parent_hash: self.hashes[&parent.number],
            number: parent.number + 1,
            timestamp,
            gas_limit: overrides.gas_limit.unwrap_or(gas_limit),
            gas_used: 0,
            beneficiary: overrides.coinbase.unwrap_or(parent.beneficiary),
            mix_hash: overrides.random.unwrap_or_default(),
            base_fee_per_gas: Some(overrides.base_fee.map_or(base_fee, |fee| fee.saturating_to())),
            state_root: B256::ZERO,
            extra_data: Bytes::new(),
            requests_hash: (spec.fork >= Fork::Prague).then_some(EMPTY_REQUESTS_HASH),
            ..parent.clone()
        })
    }

    /// Runs a block, which becomes the parent.
    fn extend(&mut self, sandbox: &mut Sandbox, block: SimBlock) -> Step<Vec<Simulated>> {
        let overrides = block.block_overrides.unwrap_or_default();
        let mut header = self.open(sandbox, &overrides)?;
        let mut hashes = self.hashes.clone();
        hashes.extend(overrides.block_hash.iter().flatten());
        sandbox.override_block(BlockOverrides {
            number: Some(U256::from(header.number)),
            time: Some(header.timestamp),
            gas_limit: Some(header.gas_limit),
            coinbase: Some(header.beneficiary),
            base_fee: header.base_fee_per_gas.map(U256::from),
            block_hash: Some(hashes),
            ..overrides
        });
        if let Some(state) = block.state_overrides {
            sandbox.override_state(state)?;
        }
        let options = SimulationOptions {
            validates: self.payload.validation,
            traces_transfers: self.payload.trace_transfers,
            time_ms: self.time_ms,
        };
        let mut calls = Vec::new();
        for call in block.calls {
            let room = header.gas_limit - header.gas_used;
            let (gas, names_gas) = (call.gas.unwrap_or(room), call.gas.is_some());
            if gas > room {
                return refuse(-38015, format!("block gas limit reached: {gas} > {room} left"));
            }
            let ran = sandbox.simulate(call, gas.min(self.gas_left), options);
            if gas > self.gas_left && self.has_starved(&ran, names_gas) {
                return refuse(
                    PAST_A_LIMIT,
                    "the calls together need more gas than the node's call_gas_max",
                );
            }
            let call = ran?;
            header.gas_used += call.gas_used;
            self.gas_left -= call.gas_worked;
            calls.push(call);
        }
        let receipts = Vec::from_iter(calls.iter().scan(0, |gas, call| {
            *gas += call.gas_used;
            let (status, logs) = (call.output.is_ok().into(), call.logs.clone());
            let receipt = Receipt { status, cumulative_gas_used: *gas, logs };
            Some(ReceiptEnvelope::from_typed(call.transaction.tx_type(), receipt))
        }));
        header.receipts_root = calculate_receipt_root(&receipts);
        header.logs_bloom = logs_bloom(calls.iter().flat_map(|call| &call.logs));
        header.transactions_root =
            calculate_transaction_root(&Vec::from_iter(calls.iter().map(|call| &call.transaction)));
        self.hashes.insert(header.number, header.hash_slow());
        self.parent = header;
        Ok(calls)
    }

    /// Whether the outcome of a call that got only the gas that was left may be the limit's, and not its own.
    fn has_starved(
        &self,
        ran: &std::result::Result<Simulated, CallError>,
        names_gas: bool,
    ) -> bool {
        let is_short = names_gas || self.gas_left < TRANSACTION_GAS_MAX;
        match ran {
            // A contract may catch its callee's failure.
            Ok(Simulated { frames, .. })
                if is_short
                    && (frames.ran_out || frames.read_gas && (names_gas || frames.failed)) =>
            {
                true
            }
            // More gas would not help these.
            Ok(Simulated { output: Err(CallError::Failed(halt)), .. })
                if !halt.starts_with("out of gas") =>
            {
                false
            }
            // Each frame keeps back a 64th.
            Ok(call) => call.output.is_err() && call.gas_worked >= self.gas_left / 8 * 7,
            Err(error) => matches!(error.clone().into(), Stop::Refused(Error { code: -38013, .. })),
        }
    }

    fn write_newest(&self, json: &mut Json, calls: &[Simulated]) {
        let (header, hash) = (&self.parent, self.hashes[&self.parent.number]);
        let (block_hash, block_number, block_timestamp) =
            (Some(hash), Some(header.number), Some(header.timestamp));
        let whole = calls.iter().zip(0..).map(|(call, index)| eth::Transaction {
            inner: Recovered::new_unchecked(call.transaction.clone(), call.sender),
            block_hash,
            block_number,
            block_timestamp,
            transaction_index: Some(index),
            effective_gas_price: Some(
                call.transaction.effective_gas_price(header.base_fee_per_gas),
            ),
        });
        let mut transactions = BlockTransactions::Full(whole.collect());
        if !self.payload.return_full_transactions {
            transactions.convert_to_hashes();
        }
        let body = BlockBody {
            transactions: calls.iter().map(|call| &call.transaction).collect(),
            ommers: Vec::new(),
            withdrawals: Some(Default::default()),
        };
        let size = Some(U256::from(body.into_block(header.clone()).length()));
        let header = eth::Header { hash, inner: header.clone(), total_difficulty: None, size };
        json.value(
            eth::Block::new(header, transactions).with_withdrawals(Some(Default::default())),
        )
        .0
        .pop();

        let mut log_indexes = 0..;
        json.raw(r#","calls":"#).array(calls.iter().zip(0..), |json, (call, index)| {
            let logs = call.logs.iter().map(|log| eth::Log {
                inner: log.clone(),
                block_hash,
                block_number,
                block_timestamp,
                transaction_hash: Some(*call.transaction.tx_hash()),
                transaction_index: Some(index),
                log_index: log_indexes.next(),
                removed: false,
            });
            json.raw(r#"{"status":"#).quantity(call.output.is_ok());
            json.raw(r#","gasUsed":"#).quantity(call.gas_used);
            json.raw(r#","maxUsedGas":"#).quantity(call.gas_spent);
            json.raw(r#","logs":"#)
                .array(logs, |json, log| json.value(log))
                .raw(r#","returnData":"#);
            let (output, error) = match &call.output {
                Ok(output) => return json.data(output).raw("}"),
                Err(error @ CallError::Reverted(output)) => (&output[..], error.clone().into()),
                Err(halt) => (&[][..], Error::new(-32015, format!("vm execution error: {halt}"))),
            };
            json.data(output).raw(r#","error":"#).value(error).raw("}")
        });
        json.raw("}");
    }
}
