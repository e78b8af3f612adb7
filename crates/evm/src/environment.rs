//! Translates a chain, a block and a transaction into revm's terms.

use alloy_consensus::{Transaction as _, Typed2718 as _};
use alloy_eips::eip7702::{RecoveredAuthority, RecoveredAuthorization};
use alloy_primitives::{Address, B256, U256};
use forewarn_types::{Allowed, BlockEnv, ChainSpec, Fork, Transaction};
use revm::bytecode::opcode::{CREATE, CREATE2};
use revm::context::{self, CfgEnv, TxEnv};
use revm::context_interface::block::BlobExcessGasAndPrice;
use revm::context_interface::either::Either;
use revm::handler::instructions::{EthInstructions, InstructionProvider};
use revm::handler::{EthFrame, MainnetContext};
use revm::interpreter::Instruction;
use revm::interpreter::interpreter::EthInterpreter;
use revm::primitives::hardfork::SpecId;
use revm::{MainBuilder, MainnetEvm};

use crate::allowlist;
use crate::digests::Precompiles;
use crate::view::{StateView, ViewDatabase};

pub(crate) type Context<V> = MainnetContext<ViewDatabase<V>>;
pub(crate) type Evm<V, I = ()> = MainnetEvm<Context<V>, I>;
/// A [`crate::Machine`]'s.
pub(crate) type MachineEvm<V> = context::Evm<
    Context<V>,
    (),
    EthInstructions<EthInterpreter, Context<V>>,
    Precompiles,
    EthFrame,
>;

pub(crate) fn spec_id(fork: Fork) -> SpecId {
    match fork {
        Fork::Cancun => SpecId::CANCUN,
        Fork::Prague => SpecId::PRAGUE,
        Fork::Osaka => SpecId::OSAKA,
    }
}

/// An EVM in the block `env` and under its rules, with every check on.
pub(crate) fn new_evm<V: StateView, I>(
    spec: &ChainSpec,
    env: &BlockEnv,
    view: V,
    inspector: I,
) -> Evm<V, I> {
    let spec = spec.under(env.rules);
    let fork = spec_id(spec.fork);
    let block = context::BlockEnv {
        number: U256::from(env.number),
        timestamp: U256::from(env.timestamp),
        beneficiary: spec.coinbase,
        gas_limit: spec.block_gas_limit,
        basefee: spec.base_fee,
        difficulty: U256::ZERO,
        prevrandao: Some(B256::ZERO),
        blob_excess_gas_and_price: Some(BlobExcessGasAndPrice {
            excess_blob_gas: 0,
            blob_gasprice: 1,
        }),
        slot_num: 0,
    };
    let mut evm = MainnetContext::new(ViewDatabase(view), fork)
        .with_cfg(CfgEnv::new_with_spec(fork).with_chain_id(spec.chain_id))
        .with_block(block)
        .build_mainnet_with_inspector(inspector);
    if env.rules.is_some_and(|rules| rules.deployers == Allowed::Listed) {
        replace(&mut evm.instruction, CREATE, Instruction::new(allowlist::create::<false, V>));
        replace(&mut evm.instruction, CREATE2, Instruction::new(allowlist::create::<true, V>));
    }
    evm
}

/// Changes what an opcode does, but not its gas.
pub(crate) fn replace<V: StateView>(
    all: &mut EthInstructions<EthInterpreter, Context<V>>,
    opcode: u8,
    instruction: Instruction<EthInterpreter, Context<V>>,
) {
    let gas = InstructionProvider::gas_table(all)[usize::from(opcode)];
    all.insert_instruction(opcode, instruction, gas);
}

pub(crate) fn transaction_env(transaction: &Transaction, sender: Address) -> TxEnv {
    transaction_env_with(transaction, sender, transaction.authorities().iter().copied())
}

/// `authorities` is an argument so that checks which only count them need not recover them.
pub(crate) fn transaction_env_with(
    transaction: &Transaction,
    sender: Address,
    authorities: impl Iterator<Item = Option<Address>>,
) -> TxEnv {
    let envelope = &transaction.envelope;
    let authorizations = envelope.authorization_list().unwrap_or_default().iter().zip(authorities);
    TxEnv {
        tx_type: envelope.ty(),
        caller: sender,
        gas_limit: envelope.gas_limit(),
        gas_price: envelope.max_fee_per_gas(),
        kind: envelope.kind(),
        value: envelope.value(),
        data: envelope.input().clone(),
        nonce: envelope.nonce(),
        chain_id: envelope.chain_id(),
        access_list: envelope.access_list().cloned().unwrap_or_default(),
        gas_priority_fee: envelope.max_priority_fee_per_gas(),
        blob_hashes: Vec::new(),
        max_fee_per_blob_gas: 0,
        authorization_list: authorizations
            .map(|(signed, authority)| {
                let authority =
                    authority.map_or(RecoveredAuthority::Invalid, RecoveredAuthority::Valid);
                Either::Right(RecoveredAuthorization::new_unchecked(
                    signed.inner().clone(),
                    authority,
                ))
            })
            .collect(),
    }
}
