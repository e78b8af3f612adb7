//! It measures its process, so it has one to itself.

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Address, Signature, U256, hex, keccak256};
use forewarn_evm::{Checks, Machine, MemoryState};
use forewarn_types::{Account, BlockEnv, BlockSpec, Fork, Key, Transaction, Value};

/// Uses 160 KB of memory, and calls itself.
const NESTED: [u8; 14] = hex!("5f 62027100 52 5f5f5f5f5f 30 5a f1");

fn resident_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn a_machine_gives_back_the_memory_of_a_large_call() {
    let [sender, contract, coinbase] = [0x5e, 0xcc, 0xc0].map(Address::repeat_byte);
    let (chain_id, gas_limit, code_hash) = (7, 1 << 24, keccak256(NESTED));
    let spec = BlockSpec {
        chain_id,
        fork: Fork::Osaka,
        base_fee: 0,
        block_gas_limit: gas_limit,
        coinbase,
    };
    let mut state = MemoryState::default();
    let account = Account { nonce: 1, code_hash, ..Account::default() };
    state.0.insert(Key::Account(contract), Value::Account(account));
    state.0.insert(Key::Code(code_hash), Value::code(NESTED.to_vec().into()));
    let call = TxEip1559 { chain_id, gas_limit, to: contract.into(), ..TxEip1559::default() };
    let call = TxEnvelope::from(call.into_signed(Signature::new(U256::ONE, U256::ONE, false)));
    let call = Transaction::decode(call.encoded_2718().into()).unwrap();

    let mut machine = Machine::new(&spec.into_chain());
    let before = resident_kib();
    machine.execute(&mut state, &BlockEnv::default(), &call, sender, Checks::All).unwrap();
    let kept = resident_kib().saturating_sub(before);
    assert!(kept < 8 << 10, "it keeps {kept} KiB");
}
