//! An estimate is enough for the block that its transaction joins, and takes few runs.

use std::time::{Duration, Instant};

use alloy_rpc_types_eth::TransactionRequest;
use forewarn_evm::{CallError, RulesAt, Sandbox};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

fn in_sandbox<T>(state: &mut MemoryState, job: impl FnOnce(&mut Sandbox) -> T) -> T {
    let (end, room) = (Instant::now() + Duration::from_secs(600), &mut |_| true);
    job(&mut Sandbox::new(&SPEC, ENV, ENV.number - 1, state, 50_000_000, end, room))
}

fn request() -> TransactionRequest {
    TransactionRequest::default().from(SENDER).to(CONTRACT).max_fee_per_gas(20)
}

/// The limit, and the runs that it took. A brief sandbox must give the same, with and without stretches.
fn estimate(state: &mut MemoryState, request: TransactionRequest) -> (u64, usize) {
    let estimate =
        |it: &mut Sandbox| (it.estimate_gas(request.clone(), Some(&|_| None)).unwrap(), it.runs());
    let plain = in_sandbox(state, estimate);
    for machine in &mut [Machine::new(&SPEC), Machine::eager(&SPEC)] {
        let (end, room) = (Instant::now() + Duration::from_secs(600), &mut |_| true);
        let mut brief = Sandbox::new(&SPEC, ENV, ENV.number - 1, state, 50_000_000, end, room);
        brief.keep_brief(machine);
        let (gas, runs) = estimate(&mut brief);
        assert!(
            gas == plain.0 && (runs == plain.1 || plain.1 > 3),
            "{gas} in {runs}, not {plain:?}"
        );
    }
    plain
}

fn run_later(state: &mut MemoryState, gas_limit: u64, seconds: u64, blocks: u64) -> Executed {
    let env = BlockEnv { number: ENV.number + blocks, timestamp: ENV.timestamp + seconds, ..ENV };
    let transaction = encoded(TxEip1559 { gas_limit, ..call(CONTRACT) });
    Machine::new(&SPEC).execute(state, &env, &transaction, SENDER, Checks::All).unwrap()
}

/// Stores what `clock` pushes in slot 0, which has cost little since a call in the present block.
fn keeping(clock: &[u8]) -> MemoryState {
    let mut state = state_with(&[clock, &hex!("5f55")].concat());
    let writes = run_later(&mut state, 100_000, 0, 0).writes;
    state.0.extend(
        writes.into_iter().filter(|it| it.key == slot(CONTRACT, 0)).map(|it| (it.key, it.new)),
    );
    state
}

#[test]
fn an_estimate_is_enough_in_every_block_of_the_next_minute() {
    for clock in [
        // The time, its parity, and the period of 20 s; the same with a look at the gas.
        &hex!("42")[..],
        &hex!("6001 42 16"),
        &hex!("6014 42 04"),
        &hex!("5a50 6014 42 04"),
        // The number, its epoch of 1,000 blocks, and the parent's hash.
        &hex!("43"),
        &hex!("6103e8 43 04"),
        &hex!("6001 43 03 40"),
    ] {
        let mut state = keeping(clock);
        let (gas, _) = estimate(&mut state, request());
        assert!(gas < 48_000, "{gas} for {clock:x?}");
        for (seconds, blocks) in [(0, 0), (0, 1), (1, 1), (2, 600), (21, 21), (60, 18_000)] {
            let outcome = run_later(&mut state, gas, seconds, blocks).outcome;
            assert!(outcome.success, "{clock:x?} after {seconds} s and {blocks} blocks");
        }
    }
}

#[test]
fn a_deadline_hides_no_work_that_comes_before_it() {
    for seconds in [1, 4, 20] {
        // Fails after its deadline, and keeps the period, which ends before that.
        let deadline = (ENV.timestamp as u32 + seconds).to_be_bytes();
        let period = [0x60, seconds.div_ceil(2) as u8];
        let clock =
            [&[0x63][..], &deadline, &hex!("42 11 15 600c 57 fe 5b"), &period, &hex!("42 04")];
        let mut state = keeping(&clock.concat());
        let (gas, _) = estimate(&mut state, request());
        assert!(run_later(&mut state, gas, seconds.into(), 1).outcome.success, "{seconds}");
    }
}

#[test]
fn a_call_that_goes_on_after_a_failure_gets_the_gas_for_what_would_fail() {
    for look in [&[][..], &hex!("5a50")] {
        let mut state = state_with(&[look, &hex!("5f5f5f5f5f 60aa 5af1")].concat());
        install(&mut state, Address::with_last_byte(0xaa), &hex!("42 5f55"));
        state.0.insert(slot(Address::with_last_byte(0xaa), 0), word(ENV.timestamp));
        let (gas, _) = estimate(&mut state, request());
        let writes = run_later(&mut state, gas, 1, 1).writes;
        assert!(writes.iter().any(|it| it.new == word(ENV.timestamp + 1)));
    }
}

#[test]
fn an_estimate_is_enough_under_rules_that_are_about_to_begin() {
    // Under the later ones it has work to do: it stores by how much the base fee has changed.
    let mut state = state_with(&hex!("600a 48 03 5f55"));
    let later = forewarn_types::Rules { base_fee: 11, ..SPEC.first_rules() };
    let rules_at: RulesAt = &|time| (time > ENV.timestamp + 30).then_some(later);
    let gas = in_sandbox(&mut state, |it| it.estimate_gas(request(), Some(rules_at))).unwrap();
    assert!(gas > 43_100, "{gas}");
}

#[test]
fn an_estimate_counts_the_authorizations_that_will_have_their_turn() {
    let (account, key) = authority(1);
    // Its own, with the nonce given and without, and one that another account sends.
    for (from, nonce, authorized) in [(account, Some(5), 6), (account, None, 6), (SENDER, None, 6)]
    {
        let mut state = state_with(&hex!("6001 5f55"));
        let funded = Account { balance: U256::from(FUNDS), ..Account::default() };
        state.0.insert(Key::Account(account), Value::Account(funded));
        let authorization_list = Some(vec![authorization(&key, CONTRACT, authorized)]);
        let request =
            TransactionRequest { nonce, authorization_list, ..request().from(from).to(account) };
        let (gas, _) = estimate(&mut state, request);
        assert!(gas >= 21_000 + 25_000 + 22_100, "{gas} from {from} with {nonce:?}");
    }
}

#[test]
fn an_empty_list_of_authorizations_is_refused() {
    let request = TransactionRequest { authorization_list: Some(Vec::new()), ..request() };
    let refused = in_sandbox(&mut state_with(&[0]), |it| it.estimate_gas(request, None));
    assert_eq!(refused, Err(CallError::Failed("EIP-7702 transaction with empty auth list".into())));
}

#[test]
fn an_access_list_has_the_gas_of_a_call() {
    // Turns 700,000 times, for 18 million gas, and then reads slot 0.
    let mut state = state_with(&hex!("620aae60 5b 6001 90 03 80 6004 57 5f54"));
    let listed = in_sandbox(&mut state, |it| it.access_list(request())).unwrap();
    assert_eq!((listed.error, listed.access_list.len()), (None, 1));
}

/// Stores, creates, and calls contracts of higher numbers in every way, going on whatever comes of that.
fn random_code(random: &mut SmallRng, number: u8) -> Vec<u8> {
    let mut code = Vec::new();
    for _ in 0..random.random_range(1..5) {
        let (small, callee) = (random.random_range(0..3), random.random_range(number + 1..0xa7));
        let gas = if random.random_ratio(1, 4) { &hex!("62 0f0000")[..] } else { &hex!("5a") };
        code.extend(match random.random_range(0..7) {
            0 | 1 => vec![0x60, small, 0x60, random.random_range(0..2), 0x55],
            2 | 3 => {
                [&hex!("5f5f5f5f 60")[..], &[small, 0x60, callee], gas, &hex!("f150")].concat()
            }
            4 => [&hex!("5f5f5f5f 60")[..], &[callee], gas, &hex!("f450")].concat(),
            // Hashes with a precompile; creates a contract of 32 bytes.
            5 => hex!("5f5f 6040 5f 6002 5a fa50").into(),
            _ => hex!("63 60205ff3 5f52 6004 601c 5f f050").into(),
        });
    }
    code.extend(if number > 0xa0 && random.random_ratio(1, 5) {
        &hex!("5f5ffd")[..]
    } else {
        &[0]
    });
    code
}

#[test]
fn one_run_finds_a_limit_that_changes_nothing_and_is_near_the_least() {
    for seed in 0..400 {
        let (random, mut state) = (&mut SmallRng::seed_from_u64(seed), state_with(&[]));
        for number in 0xa0..0xa6 {
            let address = if number == 0xa0 { CONTRACT } else { Address::with_last_byte(number) };
            install(&mut state, address, &random_code(random, number));
            let account = state.0[&Key::Account(address)].account();
            let balance = U256::from(random.random_range(0..4));
            state.0.insert(Key::Account(address), Value::Account(Account { balance, ..account }));
            state.0.insert(slot(address, 1), word(1));
        }
        let (gas, runs) = estimate(&mut state, request());
        let mut run = |gas| run_later(&mut state, gas, 0, 0);
        let ample = run(10_000_000);
        assert_eq!((run(gas), runs), (ample.clone(), 1), "seed {seed}");
        let less = gas - gas / 60 - 2_400;
        assert!(less < 21_000 || run(less) != ample, "seed {seed}");
    }
}

#[test]
fn a_call_that_reads_the_time_takes_three_runs() {
    assert_eq!(estimate(&mut keeping(&hex!("42")), request()).1, 3);
}

#[test]
fn a_call_that_looks_at_its_gas_in_any_way_gets_enough_for_that() {
    // Each fails with under 100,000 left. The second hands what it saw to a call, too.
    for code in [
        &hex!("620186a0 5a 11 600a 57 fe 5b")[..],
        &hex!("5f5f5f5f5f5f 5a 80 620186a0 10 6011 57 fe 5b f1"),
    ] {
        let mut state = state_with(code);
        let (gas, _) = estimate(&mut state, request());
        assert!(run_later(&mut state, gas, 0, 0).outcome.success && gas < 125_000, "{gas}");
    }
}
