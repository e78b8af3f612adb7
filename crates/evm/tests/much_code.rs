//! Runs that each touch more code than all may hold together.

use std::sync::Barrier;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Address, B256, Signature, U256, hex};
use forewarn_evm::{Checks, Machine, Rehearser, StateView, Unavailable};
use forewarn_types::{Account, BlockEnv, BlockSpec, ChainSpec, Fork, Key, Transaction, Value};

/// Asks for the size of the code of the accounts 6,000 down to 1.
const SURVEY: [u8; 16] = hex!("611770 5b 80 3b 50 6001 90 03 80 6003 57 00");
const SURVEYOR: Address = Address::repeat_byte(0xcc);
const SENDER: Address = Address::repeat_byte(0x5e);
const CODE_BYTES: usize = 24_000;
const RUNS: usize = 4;
const SPEC: ChainSpec = BlockSpec {
    chain_id: 7,
    fork: Fork::Osaka,
    base_fee: 0,
    block_gas_limit: 1 << 24,
    coinbase: Address::repeat_byte(0xc0),
}
.into_chain();

struct View<'a>(&'a mut dyn FnMut(&Key) -> Option<Value>);

impl StateView for View<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.0(key).ok_or(Unavailable)
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }
}

/// The most code that several such runs have read, at one time, without having read their last.
fn most_held(run: impl Fn(&mut dyn FnMut(&Key) -> Option<Value>, &Transaction) + Sync) -> usize {
    let call =
        TxEip1559 { chain_id: 7, gas_limit: 1 << 24, to: SURVEYOR.into(), ..TxEip1559::default() };
    let call = TxEnvelope::from(call.into_signed(Signature::new(U256::ONE, U256::ONE, false)));
    let call = Transaction::decode(call.encoded_2718().into()).unwrap();
    let (held, most, start) = (AtomicUsize::new(0), AtomicUsize::new(0), Barrier::new(RUNS));
    let code = Value::code(vec![0; CODE_BYTES].into());
    let one = || {
        let mut own = 0;
        let mut read = |key: &Key| {
            Some(match *key {
                Key::Account(SENDER) => Value::Absent,
                Key::Account(it) => Value::Account(Account {
                    nonce: 1,
                    code_hash: it.into_word(),
                    ..Account::default()
                }),
                Key::Code(it) if it == SURVEYOR.into_word() => {
                    start.wait();
                    Value::code(SURVEY.to_vec().into())
                }
                Key::Code(it) => {
                    own += CODE_BYTES;
                    most.fetch_max(held.fetch_add(CODE_BYTES, SeqCst), SeqCst);
                    if it == B256::with_last_byte(1) {
                        held.fetch_sub(std::mem::take(&mut own), SeqCst);
                    }
                    thread::yield_now();
                    code.clone()
                }
                _ => Value::Absent,
            })
        };
        run(&mut read, &call);
    };
    thread::scope(|scope| (0..RUNS).for_each(|_| _ = scope.spawn(one)));
    most.into_inner()
}

#[test]
fn checks_and_rehearsals_of_much_code_take_turns_and_all_end() {
    let checks = most_held(|read, call| {
        let (mut machine, env) = (Machine::for_checks(&SPEC), BlockEnv::default());
        assert!(
            machine
                .execute(&mut View(read), &env, call, SENDER, Checks::All)
                .unwrap()
                .outcome
                .success
        );
    });
    let rehearsals = most_held(|read, call| {
        Rehearser::new(&SPEC).rehearse(read, 0, call, SENDER).unwrap();
    });
    for bytes in [checks, rehearsals] {
        assert!((130 << 20..220 << 20).contains(&bytes), "{} MiB", bytes >> 20);
    }
}
