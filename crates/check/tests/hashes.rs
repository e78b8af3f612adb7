//! A call that the leader's digests make brief is brief for its checker too, and gives revm's result.

use alloy_primitives::{Address, U256, hex};
use forewarn_evm::{Checks, Machine, MemoryState};
use forewarn_ledger::testing::{SPEC, Wallet, contract};
use forewarn_types::{Account, BlockEnv, Key, Transaction, Value};

/// The rounds of Keccak that the checker computed.
fn compare(code: &[u8], gas_limit: u64) -> usize {
    let (mut wallet, to) = (Wallet::new(0), Address::repeat_byte(0xcc));
    wallet.gas_limit = gas_limit;
    let call = Transaction::decode(wallet.pay(to, 0)).unwrap();
    let rich = Value::Account(Account { balance: U256::ONE << 100, ..Account::default() });
    let state = contract(to, code).into_iter().chain([(Key::Account(wallet.address), rich)]);
    let (mut state, mut checker) = (MemoryState(state.collect()), Machine::for_checks(&SPEC));
    let [checked, plain] = [&mut checker, &mut Machine::new(&SPEC)].map(|machine| {
        machine
            .execute(&mut state, &BlockEnv::default(), &call, wallet.address, Checks::All)
            .unwrap()
    });
    assert_eq!(checked, plain);
    checker.rounds_hashed()
}

#[test]
fn an_input_that_is_hashed_again_and_again_is_hashed_once() {
    for length in [32u16, 160, 32 << 10] {
        let code = [&hex!("5b 61")[..], &length.to_be_bytes(), &hex!("5f 20 50 5f 56")].concat();
        assert!(compare(&code, 1 << 24) < 2_000);
    }
}

#[test]
fn inputs_that_change_or_grow_the_memory_give_revms_hashes_and_gas() {
    // It sums hashes, each of a word and at an offset that the sum picks, and stores the sum and its gas.
    let code = hex!(
        "5f 5b 80 6007 16 610100 52  610200 81 6101c0 16 20 01  61c350 5a 11 6001 57  5f 55 5a 6001 55"
    );
    for gas_limit in (400_000..400_200).step_by(7) {
        assert!((1_024..2_000).contains(&compare(&code, gas_limit)));
    }
}
