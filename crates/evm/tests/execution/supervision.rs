//! Runs with a time limit, and runs on guesses.

use std::time::{Duration, Instant};

use alloy_primitives::{B256, Bytes};
use alloy_rpc_types_eth::TransactionRequest;
use forewarn_evm::{CallError, Sandbox, Unavailable};

use super::*;

/// Has time for so many looks at the clock, and guesses that the keys in `cold` are absent.
struct Supervisor {
    state: MemoryState,
    looks: u32,
    cold: Vec<Key>,
    guessed: Vec<Key>,
}

impl Supervisor {
    fn new(state: MemoryState, looks: u32) -> Self {
        Self { state, looks, cold: Vec::new(), guessed: Vec::new() }
    }
}

impl StateView for Supervisor {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        if self.cold.contains(key) {
            self.guessed.push(*key);
            return Ok(Value::Absent);
        }
        self.state.get(key)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.state.block_hash(number)
    }

    fn time_left(&mut self) -> Option<Duration> {
        self.looks = self.looks.saturating_sub(1);
        Some(Duration::from_micros(self.looks.into()))
    }

    fn has_guessed(&self) -> bool {
        !self.guessed.is_empty()
    }
}

#[test]
fn a_run_with_time_enough_is_an_ordinary_one_and_one_without_leaves_no_trace() {
    let (mut state, transaction) = (chain_of(500), encoded(call(CONTRACT)));
    let expected = execute(&mut state, &transaction);
    let mut machine = Machine::new(&SPEC);
    let mut run = |looks| {
        let mut view = Supervisor::new(state.clone(), looks);
        machine.execute(&mut view, &ENV, &transaction, SENDER, Checks::All)
    };
    assert!(expected.as_ref().unwrap().outcome.gas_used > 1_000_000);
    assert_eq!(run(20), Err(Failure::Unavailable));
    assert_eq!(run(100), expected);
}

#[test]
fn a_loop_of_short_calls_is_stopped_too() {
    // Calls itself with a byte of input, on which it stops at once, until the gas is gone.
    let code = hex!("36 6012 57 5b 5f 5f 6001 5f 30 5a fa 50 6004 56 00 5b 00");
    let mut view = Supervisor::new(state_with(&code), 10);
    assert_eq!(execute(&mut view, &encoded(call(CONTRACT))), Err(Failure::Unavailable));
}

#[test]
fn a_quick_machine_is_stopped_and_steered_as_revm_is() {
    let run = |code: &[u8], cold: &[Key]| {
        let mut view = Supervisor { cold: cold.into(), ..Supervisor::new(state_with(code), 100) };
        let transaction = encoded(TxEip1559 { gas_limit: 5_000_000, ..call(CONTRACT) });
        let result =
            Machine::eager(&SPEC).execute(&mut view, &ENV, &transaction, SENDER, Checks::All);
        (result.map(drop), view.guessed)
    };
    assert_eq!(run(&hex!("5b 5f 56"), &[]).0, Err(Failure::Unavailable));
    // Requires each of 60 slots. Showing that the way on from a check does not revert takes long.
    let check = |index: u8| {
        let [high, low] = (11 * u16::from(index) + 10).to_be_bytes();
        [0x60, index, 0x54, 0x61, high, low, 0x57, 0x5f, 0x5f, 0xfd, 0x5b]
    };
    let code = Vec::from_iter((0..60).flat_map(check).chain([0x5b; 2000]));
    let cold = Vec::from_iter((0..60).map(|index| slot(CONTRACT, index)));
    assert_eq!(run(&code, &cold), (Ok(()), cold));
}

#[test]
fn a_precompile_that_would_outlast_the_time_is_not_begun() {
    let blake2 = |rounds: u32| {
        let input = [&rounds.to_be_bytes()[..], &[0; 209]].concat().into();
        encoded(TxEip1559 { input, ..call(Address::with_last_byte(9)) })
    };
    let run = |rounds| execute(&mut Supervisor::new(state_with(&[]), 1000), &blake2(rounds));
    assert_eq!(run(4_000_000), Err(Failure::Unavailable));
    assert_eq!(run(1000), execute(&mut state_with(&[]), &blake2(1000)));
    assert!(run(1000).unwrap().outcome.success);
}

/// A cube, modulo an even number of 28,000 bytes. Before Osaka it costs 4.1 million gas, and takes 0.7 s.
fn long_modexp() -> Vec<u8> {
    let lengths = [9000, 1, 28_000].map(|length| U256::from(length).to_be_bytes::<32>());
    [lengths.as_flattened(), &[0xa7; 9000], &[3], &hex!("c71355a10799316d")].concat()
}

#[test]
fn nor_is_a_modexp_that_is_slow_for_its_price() {
    let (spec, to) = (
        BlockSpec { fork: Fork::Prague, ..SPEC.under(None) }.into_chain(),
        Address::with_last_byte(5),
    );
    let transaction = encoded(TxEip1559 { input: long_modexp().into(), ..call(to) });
    let mut view = Supervisor::new(state_with(&[]), 400_000);
    let result = Machine::new(&spec).execute(&mut view, &ENV, &transaction, SENDER, Checks::All);
    assert_eq!(result, Err(Failure::Unavailable));

    // Nor by a sandbox, which says so before its deadline.
    let lengths = [1, 1, 300_000].map(|length| U256::from(length).to_be_bytes::<32>());
    let input = Bytes::from([lengths.as_flattened(), &[2, 3, 0xc7]].concat());
    let request =
        TransactionRequest { to: Some(to.into()), input: input.into(), ..Default::default() };
    let (deadline, room) = (Instant::now() + Duration::from_secs(40), &mut |_| true);
    let result = Sandbox::new(&spec, ENV, 0, &mut view, 1 << 30, deadline, room).call(request);
    assert!(matches!(result, Err(CallError::TimedOut)) && Instant::now() < deadline);
}

#[test]
fn a_modexp_is_begun_if_its_input_shows_that_there_is_time() {
    let (spec, to) = (
        BlockSpec { fork: Fork::Prague, ..SPEC.under(None) }.into_chain(),
        Address::with_last_byte(5),
    );
    let run = |lengths: [u64; 3], byte: u8| {
        let numbers = vec![byte; lengths.iter().sum::<u64>().min(5000) as usize];
        let lengths = lengths.map(|length| U256::from(length).to_be_bytes::<32>());
        let input = [lengths.as_flattened(), &numbers].concat().into();
        let transaction = encoded(TxEip1559 { input, ..call(to) });
        // As long as the leader will hold up payments.
        let mut view = Supervisor::new(state_with(&[]), 250_000);
        let result =
            Machine::new(&spec).execute(&mut view, &ENV, &transaction, SENDER, Checks::All);
        result.map(|it| (it.outcome.success, it.outcome.gas_used / 100_000))
    };
    // These take about 15, 25 and 25 ms.
    assert_eq!(run([384, 256, 384], 0xa7), Ok((true, 16)));
    assert_eq!(run([512, 256, 512], 0xa7), Ok((true, 28)));
    assert_eq!(run([512, 256, 512], 0xa6), Ok((true, 28)));
    // These end at once: one has no numbers, and the other cannot pay.
    assert_eq!(run([0, 1 << 40, 0], 0xa7).map(|it| it.0), Ok(true));
    assert_eq!(run([1 << 20, 32, 1 << 20], 0xa7).map(|it| it.0), Ok(false));
    // One word is slow for its price: this costs 2.7 million gas, and takes half a second.
    assert_eq!(run([8, 1 << 20, 8], 0xa7), Err(Failure::Unavailable));
}

#[test]
fn a_guess_that_trips_a_check_does_not_hide_the_keys_behind_it() {
    // Requires slot 1, and then reads slot 2. As in Solidity, the way to the revert has a helper
    // with a check of its own.
    let code =
        hex!("6001 54 6017 57 600b 600f 56 5b 5f 5f fd 5b 36 6015 57 fe 5b 56 5b 6002 54 00");
    let (state, transaction) = (state_with(&code), encoded(call(CONTRACT)));
    let cold = vec![slot(CONTRACT, 1), slot(CONTRACT, 2)];
    let mut guessing = Supervisor { cold: cold.clone(), ..Supervisor::new(state.clone(), 100) };
    execute(&mut guessing, &transaction).unwrap();
    assert_eq!(guessing.guessed, cold);
    let knowing = execute(&mut Supervisor::new(state, 100), &transaction);
    assert!(!knowing.unwrap().outcome.success);
}

#[test]
fn nor_does_the_price_of_writing_slots_that_are_guessed_to_be_empty() {
    // Adds one to each slot from 100 down to 1.
    let code = hex!("6064 5b 80 54 6001 01 81 55 6001 90 03 80 6002 57");
    let transaction = encoded(TxEip1559 { gas_limit: 600_000, ..call(CONTRACT) });
    let cold: Vec<_> = (1..=100).rev().map(|index| slot(CONTRACT, index)).collect();
    let mut guessing =
        Supervisor { cold: cold.clone(), ..Supervisor::new(state_with(&code), 1000) };
    execute(&mut guessing, &transaction).unwrap();
    assert_eq!(guessing.guessed, cold);
}
