//! What execution costs on one thread, with the state in a hash map.
//!
//! `cargo run --release -p forewarn-evm --example costs`. Each figure is the best of many short
//! rounds, which a busy machine disturbs least.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::map::HashMap;
use alloy_primitives::{Address, B256, Signature, U256, hex, keccak256};
use forewarn_evm::{Checks, Machine, StateView, Unavailable, precheck};
use forewarn_types::{Account, BlockEnv, BlockSpec, ChainSpec, Fork, Key, Transaction, Value};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SPEC: ChainSpec = BlockSpec {
    chain_id: 1,
    fork: Fork::Osaka,
    base_fee: 7,
    block_gas_limit: 1 << 30,
    coinbase: Address::ZERO,
}
.into_chain();
const ENV: BlockEnv = BlockEnv { number: 1, timestamp: 1, rules: None };
const WALLETS: usize = 100_000;
const TOKEN: Address = Address::repeat_byte(0x70);
/// Reads the slots from 1,000 down to 1.
const SURVEY: Address = Address::repeat_byte(0x50);
const SURVEY_CODE: [u8; 15] = hex!("6103e8 5b 80 54 50 6001 90 03 80 6003 57");

/// Fails every read after the first `resident`.
struct View<'a> {
    state: &'a HashMap<Key, Value>,
    resident: usize,
}

impl StateView for View<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.resident = self.resident.checked_sub(1).ok_or(Unavailable)?;
        Ok(self.state.get(key).cloned().unwrap_or_default())
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }
}

fn wallet(index: usize) -> Address {
    Address::from_word(keccak256((index % WALLETS).to_be_bytes()))
}

fn transaction(to: Address, input: Vec<u8>) -> Arc<Transaction> {
    let unsigned = TxEip1559 {
        chain_id: 1,
        gas_limit: 5_000_000,
        max_fee_per_gas: 9,
        max_priority_fee_per_gas: 1,
        to: to.into(),
        input: input.into(),
        ..TxEip1559::default()
    };
    let signed = TxEnvelope::from(unsigned.into_signed(Signature::test_signature()));
    Arc::new(Transaction::decode(signed.encoded_2718().into()).unwrap())
}

fn state() -> HashMap<Key, Value> {
    let mut state = HashMap::default();
    let token = hex::decode(include_str!("../../../contracts/bytecode/Token.hex").trim()).unwrap();
    for (address, code) in [(TOKEN, token), (SURVEY, SURVEY_CODE.to_vec())] {
        let account = Account { code_hash: keccak256(&code), ..Account::default() };
        state.insert(Key::Account(address), Value::Account(account));
        state.insert(Key::Code(account.code_hash), Value::code(code.into()));
    }
    let funded = Value::Account(Account { balance: U256::from(u64::MAX), ..Account::default() });
    state.insert(Key::Account(SPEC.coinbase), funded.clone());
    for address in (0..WALLETS).map(wallet) {
        let balance = keccak256([address.into_word(), B256::ZERO].concat());
        state.insert(Key::Account(address), funded.clone());
        state.insert(Key::Slot(TOKEN, balance), Value::slot(U256::from(1000)));
    }
    state
}

fn time<T>(name: &str, items: &[T], round: usize, mut work: impl FnMut(&T)) {
    let rounds = items.chunks(round).cycle().take(3 * items.len() / round).map(|items| {
        let started = Instant::now();
        items.iter().for_each(&mut work);
        started.elapsed() / items.len() as u32
    });
    println!("{name:<52} {:>9.2?}", rounds.min().unwrap_or_default());
}

fn main() {
    let state = state();
    let view = |resident| View { state: &state, resident };
    let transfer = |payee: Address| {
        [&hex!("a9059cbb")[..], &payee.into_word().0, &B256::with_last_byte(1).0].concat()
    };
    let transfers: Vec<_> = (0..WALLETS)
        .map(|index| (wallet(index), transaction(TOKEN, transfer(wallet(7 * index + 1)))))
        .collect();
    let mut machine = Machine::new(&SPEC);
    let run = |machine: &mut Machine,
               (sender, transaction): &(Address, Arc<Transaction>),
               resident| {
        let result = machine.execute(&mut view(resident), &ENV, transaction, *sender, Checks::All);
        black_box(result).map(|executed| assert!(executed.outcome.success)).is_ok()
    };
    let mut by_retrying =
        |item: &_| assert!((0..).any(|resident| run(&mut machine, item, resident)));
    let surveys = vec![(wallet(0), transaction(SURVEY, Vec::new())); 10];

    time("token transfer, every read cold, by retrying", &transfers, 1000, &mut by_retrying);
    time("1,000 cold reads, by retrying", &surveys, 1, &mut by_retrying);
    time("token transfer, on a new machine", &transfers, 1000, |item| {
        assert!(run(&mut Machine::new(&SPEC), item, usize::MAX))
    });
    time("token transfer", &transfers, 1000, |item| assert!(run(&mut machine, item, usize::MAX)));
    time("precheck", &transfers, 1000, |(_, transaction)| {
        precheck(&SPEC.under(None), transaction).unwrap()
    });
}
