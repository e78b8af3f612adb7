//! A call that the leader's digests make brief is brief for its checker too, and gives revm's result.

use alloy_primitives::{Address, B256, U256, hex};
use forewarn_evm::{Checks, Machine, MemoryState, Preimages, StateView, Unavailable};
use forewarn_ledger::testing::{SPEC, Wallet, contract};
use forewarn_types::{Account, BlockEnv, Key, Transaction, Value};

struct Hinted(MemoryState, Preimages);

impl StateView for Hinted {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.0.get(key)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.0.block_hash(number)
    }

    fn hash_of(&self, input: &[u8]) -> Option<B256> {
        self.1.hash_of(input)
    }
}

fn compare(code: &[u8], gas_limit: u64) -> usize {
    compare_hinted(code, gas_limit, &[])
}

/// The rounds of Keccak that the checker's revm computed.
fn compare_hinted(code: &[u8], gas_limit: u64, inputs: &[&[u8]]) -> usize {
    let (mut wallet, to) = (Wallet::new(0), Address::repeat_byte(0xcc));
    wallet.gas_limit = gas_limit;
    let call = Transaction::decode(wallet.pay(to, 0)).unwrap();
    let rich = Value::Account(Account { balance: U256::ONE << 100, ..Account::default() });
    let state = contract(to, code).into_iter().chain([(Key::Account(wallet.address), rich)]);
    let mut state = Hinted(MemoryState(state.collect()), Preimages::default());
    inputs.iter().for_each(|input| state.1.push(input.len(), |bytes| bytes.extend(*input)));
    Preimages::hash_all([&mut state.1].into_iter());
    let mut checker = Machine::for_checks(&SPEC);
    let [checked, plain] = [&mut checker, &mut Machine::new(&SPEC)].map(|machine| {
        machine
            .execute(&mut state, &BlockEnv::default(), &call, wallet.address, Checks::All)
            .unwrap()
    });
    assert_eq!(checked, plain);
    checker.rounds_hashed()
}

#[test]
fn a_hints_inputs_spare_revm_their_hashes_and_change_no_result_at_any_gas() {
    // It logs the hashes of the word 7; of that and a zero, which grows the memory; and of those two again.
    let code = hex!("6007 5f 52  6020 5f 20  6040 5f 20  6040 5f 20  5f 5f a3");
    let two = [B256::with_last_byte(7), B256::ZERO].concat();
    let (one, other) = (&two[..32], &[7; 32][..]);
    for (inputs, rounds) in [(&[other][..], 3), (&[other, one], 2), (&[&two, one], 1)] {
        assert_eq!(compare_hinted(&code, 30_000, inputs), rounds);
        (21_000..21_200).for_each(|gas_limit| _ = compare_hinted(&code, gas_limit, inputs));
    }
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
