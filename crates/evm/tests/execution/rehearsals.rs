//! A rehearsal that stands is what plain execution gives, over random contracts and histories.

use std::cell::Cell;

use alloy_consensus::TxEip7702;
use forewarn_evm::Rehearser;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::{Config, TestRunner};

use super::*;

const CONTRACTS: [Address; 3] = [CONTRACT, Address::repeat_byte(0xcd), Address::repeat_byte(0xce)];
const SENDERS: u8 = 6;
/// Logs the top of the stack, so that whatever a contract sees is part of the outcome.
const SHOW: [u8; 3] = hex!("5f5f a1");

fn sender(number: u8) -> Address {
    authority(number + 1).0
}

/// Any of these may be the coinbase too.
fn address() -> impl Strategy<Value = Address> {
    let others = [SPEC.coinbase, sender(0), sender(1), CONTRACT.create(1)];
    select([&CONTRACTS[..], &others].concat())
}

fn push(address: Address) -> Vec<u8> {
    [&[0x73], address.as_slice()].concat()
}

/// A few instructions that leave the stack as it was.
fn statement() -> impl Strategy<Value = Vec<u8>> {
    let shown = |code: &[&[u8]]| [&code.concat()[..], &SHOW].concat();
    // COINBASE, TIMESTAMP, NUMBER, PREVRANDAO, GASLIMIT, SELFBALANCE, BASEFEE, GAS and BLOCKHASH.
    let questions = hex!("41 42 43 44 45 47 48 5a").map(|opcode| vec![opcode]);
    let questions = [&questions[..], &[hex!("61012b 40").to_vec()]].concat();
    // Constructors that leave a byte of code, set a slot, or destroy themselves for the coinbase.
    let constructors = vec![hex!("6001 5f f3"), hex!("30 5f 55 00"), hex!("41 ff 0000")];
    prop_oneof![
        2 => select(questions).prop_map(move |code| shown(&[&code])),
        // BALANCE, EXTCODESIZE and EXTCODEHASH.
        2 => (address(), select(&hex!("31 3b 3f")))
            .prop_map(move |(of, opcode)| shown(&[&push(of), &[opcode]])),
        2 => (0..3u8).prop_map(move |slot| shown(&[&[0x60, slot, 0x54]])),
        2 => (0..3u8, 0..3u8).prop_map(|(slot, word)| vec![0x60, word, 0x60, slot, 0x55]),
        // CALL, CALLCODE, DELEGATECALL and STATICCALL, with 100,000 gas.
        3 => (address(), 0..2u8, select(&hex!("f1 f2 f4 fa"))).prop_map(move |(to, wei, opcode)| {
            shown(&[&hex!("5f5f5f5f 60"), &[wei], &push(to), &hex!("620186a0"), &[opcode]])
        }),
        // CREATE and CREATE2.
        1 => (select(constructors), 0..2u8, select(&hex!("f0 f5")))
            .prop_map(move |(init, wei, opcode)| {
                shown(&[&[0x63], &init, &hex!("5f52 5f 6004 601c 60"), &[wei, opcode]])
            }),
        1 => prop_oneof![
            address().prop_map(|heir| [push(heir), vec![0xff]].concat()),
            select(vec![hex!("5f5f fd").to_vec(), vec![0xfe]]),
        ],
    ]
}

fn program() -> impl Strategy<Value = Vec<u8>> {
    vec(statement(), 0..5).prop_map(|statements| statements.concat())
}

#[derive(Clone, Debug)]
enum Action {
    Call(Address),
    Deploy(Vec<u8>),
    /// The sender with this number delegates to the address, and is called.
    Delegate(u8, Address),
}

#[derive(Clone, Debug)]
struct Turn {
    sender: u8,
    action: Action,
    wei: u64,
    tip: u128,
    gas_limit: u64,
    /// Transactions that run between the rehearsal and its turn.
    lag: usize,
    /// Seconds that pass meanwhile.
    wait: u64,
}

fn turn() -> impl Strategy<Value = Turn> {
    let action = prop_oneof![
        6 => address().prop_map(Action::Call),
        1 => program().prop_map(Action::Deploy),
        1 => (0..2u8, address()).prop_map(|(number, to)| Action::Delegate(number, to)),
    ];
    let wei = prop_oneof![8 => 0..2u64, 1 => Just(FUNDS / 2)];
    let gas_limit = prop_oneof![4 => Just(1_000_000), 1 => 21_000..80_000u64];
    let wait = prop_oneof![9 => Just(0), 1 => Just(1)];
    (0..SENDERS, action, wei, 0..3u128, gas_limit, 0..4usize, wait).prop_map(
        |(sender, action, wei, tip, gas_limit, lag, wait)| Turn {
            sender,
            action,
            wei,
            tip,
            gas_limit,
            lag,
            wait,
        },
    )
}

impl Turn {
    fn transaction(&self, state: &mut MemoryState) -> Transaction {
        let mut nonce = |number| state.get(&Key::Account(sender(number))).unwrap().account().nonce;
        let plain = TxEip1559 {
            nonce: nonce(self.sender),
            value: U256::from(self.wei),
            max_priority_fee_per_gas: self.tip,
            gas_limit: self.gas_limit,
            ..call(TxKind::Create)
        };
        match &self.action {
            Action::Call(to) => encoded(TxEip1559 { to: (*to).into(), ..plain }),
            Action::Deploy(init) => encoded(TxEip1559 { input: init.clone().into(), ..plain }),
            &Action::Delegate(number, to) => {
                let nonce = nonce(number) + u64::from(number == self.sender);
                encoded(TxEip7702 {
                    chain_id: plain.chain_id,
                    nonce: plain.nonce,
                    gas_limit: plain.gas_limit,
                    max_fee_per_gas: plain.max_fee_per_gas,
                    max_priority_fee_per_gas: self.tip,
                    to: sender(number),
                    authorization_list: vec![authorization(&authority(number + 1).1, to, nonce)],
                    ..TxEip7702::default()
                })
            }
        }
    }
}

/// The coinbase starts with this balance, unless it is a sender. `None` leaves it as it is.
fn coinbase_balance() -> impl Strategy<Value = Option<U256>> {
    select(vec![None, Some(U256::ZERO), Some(U256::ONE), Some(U256::MAX - U256::from(60_000))])
}

fn genesis(programs: &[Vec<u8>], coinbase: Address, balance: Option<U256>) -> MemoryState {
    let mut state = MemoryState::default();
    CONTRACTS.iter().zip(programs).for_each(|(address, code)| install(&mut state, *address, code));
    let contracts = CONTRACTS.map(|address| (address, U256::from(3)));
    let senders = (0..SENDERS).map(|number| (sender(number), U256::from(FUNDS)));
    for (address, balance) in
        contracts.into_iter().chain(balance.map(|balance| (coinbase, balance))).chain(senders)
    {
        let value = state.0.entry(Key::Account(address)).or_default();
        *value = Value::Account(Account { balance, ..value.account() });
    }
    state
}

#[test]
fn a_rehearsal_that_stands_equals_plain_execution() {
    let fork = select(&[Fork::Cancun, Fork::Prague, Fork::Osaka]);
    let coinbase = prop_oneof![Just(SPEC.coinbase), address()];
    let chains = (fork, coinbase, coinbase_balance(), vec(program(), 3), vec(turn(), 1..24));
    let (stood_though_stale, fell) = (Cell::new(0), Cell::new(0));
    let mut runner = TestRunner::new(Config { failure_persistence: None, ..Config::default() });
    let result = runner.run(&chains, |(fork, coinbase, balance, programs, turns)| {
        let spec = BlockSpec { fork, coinbase, ..SPEC.under(None) }.into_chain();
        let mut rehearser = Rehearser::new(&spec);
        let mut states = vec![genesis(&programs, coinbase, balance)];
        for turn in turns {
            let mut state = states.last().unwrap().clone();
            let seen = states.len().saturating_sub(1 + turn.lag);
            let (transaction, sender) = (turn.transaction(&mut state), sender(turn.sender));
            let mut read = |key: &Key| states[seen].get(key).ok();
            let rehearsal = rehearser.rehearse(&mut read, ENV.timestamp, &transaction, sender);

            let env = BlockEnv { timestamp: ENV.timestamp + turn.wait, ..ENV };
            let plain =
                Machine::new(&spec).execute(&mut state, &env, &transaction, sender, Checks::All);
            match rehearsal.map(|mut rehearsal| rehearsal.confirm(&mut state, &env)) {
                Some(Some(confirmed)) => {
                    prop_assert_eq!(&Ok(confirmed), &plain);
                    stood_though_stale.update(|count| count + usize::from(states[seen] != state));
                }
                Some(None) => fell.update(|count| count + 1),
                None => {}
            }
            state.apply(&plain.map(|executed| executed.writes).unwrap_or_default());
            states.push(state);
        }
        Ok(())
    });
    result.unwrap_or_else(|error| panic!("{error}"));
    assert!(stood_though_stale.get() > 0 && fell.get() > 0);
}

#[test]
fn others_tips_fell_no_rehearsal_whatever_it_pays_or_creates() {
    let deploy = TxEip1559 { input: hex!("6001 5f f3").into(), ..call(TxKind::Create) };
    for (plain, tip) in [(call(CONTRACT), 0), (deploy.clone(), 0), (deploy, 1)] {
        let transaction = encoded(TxEip1559 { max_priority_fee_per_gas: tip, ..plain });
        let mut state = state_with(&[0]);
        let mut read = |key: &Key| state.get(key).ok();
        let rehearsal = Rehearser::new(&SPEC).rehearse(&mut read, 0, &transaction, SENDER);
        let tipped = Account { balance: U256::from(21_000), ..Account::default() };
        state.0.insert(Key::Account(SPEC.coinbase), Value::Account(tipped));
        let confirmed = rehearsal.unwrap().confirm(&mut state, &ENV);
        assert_eq!(confirmed, Some(execute(&mut state, &transaction).unwrap()), "{tip}");
    }
}
