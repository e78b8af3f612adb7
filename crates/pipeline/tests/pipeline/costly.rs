//! Calls that take far more time or memory than their size shows.

use std::time::Duration;

use alloy_primitives::{U256, hex};
use forewarn_gateway::Checked;
use forewarn_ledger::testing::Wallet;
use forewarn_protocol::cost::{Cost, Function, Tier};

use crate::cluster::{CONTRACT, Cluster, Id, call, check, ms};
use crate::execution::burn;
use crate::heap::peak_mib;

fn start(code: &[u8], wallets: usize) -> Cluster {
    let mut cluster = Cluster::new(code, wallets);
    cluster.wallets.iter_mut().for_each(|wallet| wallet.gas_limit = 1 << 24);
    cluster.rig.desk.cpu_tick = Duration::from_micros(1);
    cluster
}

fn call_with(input: &[u8]) -> impl Fn(&mut Wallet) -> Checked {
    move |wallet| {
        let raw = wallet.sign(CONTRACT.into(), U256::ZERO, input);
        check(wallet, raw)
    }
}

/// Makes a dozen calls, one after another, and returns what the leader then expects of the next.
fn teach(cluster: &mut Cluster, sign: impl Fn(&mut Wallet) -> Checked) -> Cost {
    for _ in 0..12 {
        cluster.send(0, &sign);
        cluster.settle_receipted();
    }
    let next = sign(&mut cluster.wallets[0].clone());
    cluster.rig.lessons.costs.guess(Function::of(&next.transaction))
}

/// A payment that needs no read.
fn pay_self(cluster: &mut Cluster, wallet: usize) -> Id {
    cluster.send(wallet, |wallet| {
        let raw = wallet.pay(wallet.address, 1);
        check(wallet, raw)
    })
}

#[test]
fn runs_that_wait_for_a_nonce_keep_a_bounded_amount_of_memory() {
    // It mixes 16,000 words that depend only on the caller into a stored one.
    let mixing = hex!("90 82 01 90 81 18").repeat(500);
    let (first, last) = (hex!("6020 33 33 5f54 5b"), hex!("92 6001 90 03 92 83 6006 57 33 55"));
    let mut cluster = start(&[&first[..], &mixing, &last].concat(), 22);
    teach(&mut cluster, call);
    let peak = peak_mib(|| {
        for wallet in 1..21 {
            cluster.wallets[wallet].nonce = 1;
            (0..50).for_each(|_| _ = cluster.send(wallet, call));
            cluster.run_for(ms(10));
        }
        let payment = pay_self(&mut cluster, 21);
        cluster.run_for(ms(20));
        assert!(cluster.fates[payment].receipt().is_some());
    });
    assert!(peak < 200, "{peak} MiB");
    for wallet in 1..21 {
        cluster.wallets[wallet].nonce = 0;
        cluster.send(wallet, call);
    }
    cluster.settle_receipted();
}

/// It reads 7,300 slots that its caller picks.
const WIDE: &[u8] = &hex!("611c84 5b 80 33 01 54 50 6001 90 03 80 6003 57");

/// Each call is of another function, so none shows what the next will cost. No read ends.
fn flooded_with_wide_calls() -> (Cluster, isize) {
    let mut cluster = start(WIDE, 601);
    cluster.reads_per_tick = 0;
    let peak = peak_mib(|| {
        (0..600).for_each(|n| _ = cluster.send(n, call_with(&(n as u32).to_be_bytes())));
        cluster.run_for(ms(50));
    });
    (cluster, peak)
}

#[test]
fn wide_calls_are_warmed_a_few_at_a_time() {
    let (cluster, peak) = flooded_with_wide_calls();
    let reads = cluster.rig.desk.state.store().reads();
    assert!((1..=128 * 7300).contains(&reads) && peak < 500, "{reads} reads, {peak} MiB");
}

#[test]
fn wide_calls_of_unknown_functions_leave_the_ordinary_preparers_to_payments() {
    let (mut cluster, _) = flooded_with_wide_calls();
    let payment = pay_self(&mut cluster, 600);
    cluster.run_for(ms(20));
    assert!(cluster.fates[payment].receipt().is_some(), "{:?}", cluster.fates[payment]);
}

#[test]
fn a_call_is_charged_for_its_logs() {
    // It logs 600 KB, or 60 KB eight times, which a program can.
    for code in [hex!("620927c0 5f a0").to_vec(), hex!("61ea60 5f a0").repeat(8)] {
        let mut cluster = start(&code, 1);
        let cost = teach(&mut cluster, call);
        assert!(cost > Cost(15_000), "{cost:?}");
    }
}

#[test]
fn a_program_is_charged_for_what_the_executor_may_have_to_compute() {
    // It counts up, and checks 160 signatures of hashes that are made from the count.
    let x = hex!("79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798");
    let start_up = hex!("5f54 80 6001 01 5f55 601b 6020 52 6001 6060 52 7f");
    let checks = hex!("6001 01 80 5f52 6020 6080 6080 5f 6001 5a fa 50").repeat(160);
    let code = [&start_up[..], &x, &hex!("6040 52 6008 1b"), &checks].concat();
    let mut cluster = start(&code, 1);
    let cost = teach(&mut cluster, call_with(&[0; 32_000]));
    assert!(cluster.counters.get("forewarn_executions_total", &["program"]) > 0);
    assert!(cost > Cost(9000), "{cost:?}");
}

#[test]
fn a_released_run_of_costly_calls_takes_turns_with_other_senders() {
    let mut cluster = start(&[&burn(300_000)[..], &hex!("5f40")].concat(), 2);
    (cluster.rig.desk.cpu_tick, cluster.rig.desk.rehearsal_time) = (ms(1), Some(ms(12)));
    teach(&mut cluster, call);
    let first = call(&mut cluster.wallets[0]);
    for _ in 0..30 {
        cluster.send(0, call);
        cluster.run_for(ms(15));
    }
    cluster.submit(0, first);
    cluster.run_for(ms(50));
    let other = cluster.send(1, call);
    cluster.settle_receipted();
    let behind = cluster.included.iter().rev().position(|id| *id == other);
    assert!(behind > Some(15), "{behind:?} of the run came after it");
}

#[test]
fn a_long_precompile_that_cannot_be_rehearsed_runs_in_a_lull() {
    // It reads the block's number, and has BLAKE2 do five million rounds.
    let mut cluster = start(&hex!("43 50 634c4b4000 60d8 1b 5f52 5f 5f 60d5 5f 6009 5a fa"), 1);
    cluster.rig.desk.rehearsal_time = Some(ms(1));
    let long = call(&mut cluster.wallets[0]);
    let (costs, function) = (&cluster.rig.lessons.costs, Function::of(&long.transaction));
    (0..12).for_each(|_| costs.learn(function, Tier::Slow.cost_min()));
    cluster.submit(0, long);
    cluster.settle_receipted();
}

#[test]
fn new_contracts_whose_code_holds_a_count_are_made_in_one_lane() {
    // It counts up, and makes a contract whose code holds what the factory then answers: the count.
    let constructor = hex!("6020 6001 5f 5f 33 5a fa 50 6021 5f f3");
    let answer = hex!("36 600c 57 5f54 5f52 6020 5f f3");
    let (count, make) = (hex!("5b 5f54 6001 01 5f55 6d"), hex!("5f52 33 600e 6012 5f f5"));
    let mut cluster = start(&[&answer[..], &count, &constructor, &make].concat(), 200);
    (0..200).for_each(|wallet| _ = cluster.send(wallet, call_with(&[1])));
    cluster.settle_receipted();
    assert_eq!(cluster.rig.desk.tasks_given, [200, 0], "each is warmed once");
    let codes = cluster.plain.0.keys().filter(|key| matches!(key, forewarn_types::Key::Code(_)));
    assert_eq!(codes.count(), 201);
}

#[test]
fn a_jump_of_the_clock_does_not_put_a_cheap_call_behind_costly_ones() {
    // It has no program. With data it takes 5 ms, and without, as much gas as a token's transfer.
    let dispatch = hex!("5f40 50 36 600c 57 6012 6010 56 5b 6102d7 5b");
    let powers = hex!("5f19 5f 0a 50 6001 90 03 80 6010 57");
    let mut cluster = start(&[&dispatch[..], &powers].concat(), 1200);
    let desk = &mut cluster.rig.desk;
    (desk.cpu_tick, desk.rehearsal_time) = (ms(1) / 10, Some(ms(5)));
    assert_eq!(teach(&mut cluster, call_with(&[1; 4])).tier(), Tier::Large);
    assert_eq!(teach(&mut cluster, call).tier(), Tier::Ordinary);
    cluster.rig.desk.cpu_jumps_one_in = Some(101);
    let mut cheap = Vec::new();
    for wallet in (0..1200).step_by(2) {
        cluster.send(wallet, call_with(&[1; 4]));
        cheap.push(cluster.send(wallet + 1, call));
        cluster.run_for(ms(4));
    }
    cluster.settle();
    let slowest =
        cheap.iter().map(|id| cluster.fates[*id].receipt().unwrap_or(Duration::MAX)).max();
    assert!(slowest <= Some(ms(100)), "{slowest:?}");
}

/// The longest wait of a cheap call among more costly ones than the leader has time for. A call's
/// fifth byte, if it is not 0, makes it take 5 ms.
fn slowest_cheap_call(cheap_input: &[u8], costly_input: &[u8]) -> Duration {
    let dispatch = hex!("5f40 50 6004 35 600e 57 6012 6012 56 5b 6102d7 5b");
    let powers = hex!("5f19 5f 0a 50 6001 90 03 80 6012 57");
    let mut cluster = start(&[&dispatch[..], &powers].concat(), 1200);
    let desk = &mut cluster.rig.desk;
    (desk.cpu_tick, desk.rehearsal_time) = (ms(1) / 10, Some(ms(5)));
    assert_eq!(teach(&mut cluster, call_with(cheap_input)).tier(), Tier::Ordinary);
    assert_eq!(teach(&mut cluster, call_with(costly_input)).tier(), Tier::Large);
    let mut cheap = Vec::new();
    for wallet in (0..1200).step_by(2) {
        cluster.send(wallet, call_with(costly_input));
        if wallet % 20 == 0 {
            cheap.push(cluster.send(wallet + 1, call_with(cheap_input)));
        }
        cluster.run_for(ms(4));
    }
    cluster.settle();
    cheap.iter().map(|id| cluster.fates[*id].receipt().unwrap_or(Duration::MAX)).max().unwrap()
}

#[test]
#[should_panic(expected = "known bug H18-cheap-transfers")]
fn a_cheap_call_does_not_wait_for_costly_ones_of_its_own_function() {
    let costly = [1, 1, 1, 1, 1];
    let of_another = slowest_cheap_call(&[2, 2, 2, 2, 0], &costly);
    assert!(of_another <= ms(100), "{of_another:?}");
    let slowest = slowest_cheap_call(&[1, 1, 1, 1, 0], &costly);
    assert!(slowest <= ms(100), "known bug H18-cheap-transfers: {slowest:?}, not {of_another:?}");
}
