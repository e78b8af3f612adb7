//! The executor's order, progress and verdicts.

use std::collections::BTreeSet;
use std::time::Duration;

use alloy_primitives::{TxKind, U256, hex};
use forewarn_evm::Programs;
use forewarn_ledger::testing::SPEC;
use forewarn_protocol::Hint;
use forewarn_protocol::cost::{Cost, Function, Tier};
use forewarn_types::Refusal;
use forewarn_warm::{Lessons, Order, Warmer};
use proptest::prelude::*;

use crate::cluster::{CONTRACT, Cluster, GATEWAYS, call, check, ms, pay};

/// `hot = keccak(hot, caller)`, leaving it on the stack.
const STIR: &[u8] = &hex!("5f54 5f52 33 602052 6040 5f 20 80 5f55");
/// Replaces the top of the stack with the cold slot that it picks, and reverts if that is zero.
const PICK: &[u8] = &hex!("61ffff 16 6001 01 54 80 6009 58 01 57 5f5f fd 0000 00 5b");
/// The same, but reverts unless the slot holds the one value that belongs in it.
const PICK_AND_CHECK: &[u8] =
    &hex!("61ffff 16 6001 01 80 54 90 611eef 02 61ffff 16 6001 01 81 14 6006 58 01 57 5f5f fd 5b");
/// Mixes the hot value into the top of the stack.
const MIX: &[u8] = &hex!("5f54 01");
/// Stores the top of the stack for the caller.
const KEEP: &[u8] = &hex!("33 55");
/// Makes the top of the stack part of the hot value.
const FEED_BACK: &[u8] = &hex!("5f54 01 5f55");
/// Asks for a block's hash, which no program covers.
const NO_PROGRAM: &[u8] = &hex!("5f40 50");

/// Code that uses about this much gas, and little real time.
pub fn burn(gas: u32) -> Vec<u8> {
    let count = (gas / 1650).to_be_bytes();
    [&hex!("63")[..], &count, &hex!("5b 5f19 5f 0a 50 6001 90 03 80 6005 57 50")].concat()
}

/// Sends 40 calls a tick, 1,000 in all, with a program and without. Returns the most ticks that the
/// last of them needed to be executed beyond what a payment does, and the most reads by lanes.
fn stream_calls(code: &[&[u8]]) -> (usize, usize) {
    let streams = [&[][..], NO_PROGRAM].map(|start| {
        let mut cluster = Cluster::new(&[start, &code.concat()].concat(), 1000);
        let mut stream = |sign: fn(&mut _) -> _| {
            for first in (0..1000).step_by(40) {
                (first..first + 40).for_each(|wallet| _ = cluster.send(wallet, sign));
                cluster.tick();
            }
            // Not until its receipt, which adds up to a block's time, as the last cut happens to fall.
            let mut ticks = 0usize;
            while cluster.counters.get("forewarn_jobs_total", &["applied"])
                < cluster.fates.len() as u64
            {
                cluster.tick();
                ticks += 1;
                assert!(ticks < 10_000, "some are never applied");
            }
            let cutting = cluster.settle_receipted();
            assert!(
                cutting <= 4,
                "the last receipt took {cutting} ticks more, which is over a block's time"
            );
            (ticks, std::mem::take(&mut cluster.reads))
        };
        // Each payment reads its payee, as each call does its caller's slot.
        let (payments, calls) = (stream(pay), stream(call));
        let fetched = cluster.rig.desk.fetched;
        assert!(
            calls.1 - payments.1 <= fetched + 1000 * code.len() / 2,
            "warming wastes a read a level"
        );
        (calls.0.saturating_sub(payments.0), fetched)
    });
    (streams[0].0.max(streams[1].0), streams[0].1.max(streams[1].1))
}

#[test]
fn reads_behind_a_hot_value_overlap() {
    let (ticks, reads) = stream_calls(&[STIR, PICK, KEEP]);
    assert!(ticks <= 2 && reads < 1200, "{ticks} ticks, {reads} reads");
}

#[test]
fn they_do_even_when_every_guess_trips_a_check() {
    let (ticks, reads) = stream_calls(&[STIR, PICK_AND_CHECK, KEEP]);
    assert!(ticks <= 2 && reads < 1200, "{ticks} ticks, {reads} reads");
}

#[test]
fn so_do_chains_of_reads_behind_it() {
    let (ticks, _) = stream_calls(&[STIR, PICK, MIX, PICK, KEEP]);
    assert!(ticks <= 6, "{ticks} ticks");
}

#[test]
fn a_contract_that_really_is_serial_wastes_few_reads_and_holds_up_no_one_else() {
    for start in [&[][..], NO_PROGRAM] {
        let mut cluster = Cluster::new(&[start, STIR, PICK, FEED_BACK].concat(), 401);
        (0..400).for_each(|wallet| _ = cluster.send(wallet, call));
        cluster.run_for(ms(20));
        let payment = cluster.send(400, pay);
        cluster.run_for(ms(8));
        assert!(cluster.fates[payment].receipt().is_some() && cluster.included.len() < 100);
        cluster.settle_receipted();
        let (reads, fetched) = (cluster.reads, cluster.rig.desk.fetched);
        assert!(fetched < 4 * 400 && reads < 5 * 400, "{reads} reads, {fetched} by lanes");
    }
}

#[test]
fn a_payment_that_shares_only_a_total_with_a_serial_contract_passes_its_lane() {
    // Every call adds to a total. One with input goes on to the serial part.
    const TOTAL: &[u8] = &hex!("5f19 54 6001 01 5f19 55 36 600e 57 00 5b");
    for start in [&[][..], NO_PROGRAM] {
        let mut cluster = Cluster::new(&[TOTAL, start, STIR, PICK, FEED_BACK].concat(), 450);
        for wallet in 0..400 {
            cluster.send(wallet, |wallet| {
                let raw = wallet.sign(CONTRACT.into(), U256::ZERO, &[1; 4]);
                check(wallet, raw)
            });
        }
        cluster.run_for(ms(20));
        let payments = Vec::from_iter((400..450).map(|wallet| cluster.send(wallet, call)));
        cluster.run_for(ms(10));
        assert!(payments.iter().all(|id| cluster.fates[*id].receipt().is_some()));
        assert!(cluster.included.len() < 150);
        cluster.settle_receipted();
    }
}

#[test]
fn a_long_chain_of_reads_goes_to_a_thread_that_may_wait_for_them() {
    let mut cluster = Cluster::new(&[&hex!("33")[..], &PICK.repeat(500), KEEP].concat(), 1);
    cluster.wallets[0].gas_limit = 5_000_000;
    cluster.send(0, call);
    assert!(cluster.settle_receipted() <= 50);
    assert_eq!(cluster.counters.get("forewarn_executions_total", &["rehearsal"]), 1);
}

#[test]
fn a_call_without_a_program_runs_on_its_preparer_unless_others_change_what_it_reads() {
    // No program covers a creation. Returns how many of 400 the executor only checked.
    let checked = |code: &[u8]| {
        let mut cluster = Cluster::new(code, 400);
        cluster.rig.desk.cpu_tick = ms(0);
        let calls = [&hex!("5f5f5f5f5f 73")[..], &CONTRACT[..], &hex!("5a f1")].concat();
        for wallet in 0..400 {
            cluster.send(wallet, |wallet| {
                let raw = wallet.sign(TxKind::Create, U256::ZERO, &calls);
                check(wallet, raw)
            });
            if wallet % 40 == 39 {
                cluster.tick();
            }
        }
        cluster.settle_receipted();
        cluster.counters.get("forewarn_executions_total", &["preparer"])
    };
    assert_eq!(checked(&[&hex!("6001")[..], KEEP].concat()), 400);
    assert!((1..=20).contains(&checked(&[&hex!("6001")[..], FEED_BACK].concat())));
    assert_eq!(checked(&[&hex!("43")[..], KEEP].concat()), 0, "it reads the block's number");
    // The cluster compares each block with revm's. This one's last read is the coinbase's balance.
    assert!((1..=20).contains(&checked(&hex!("33 54 50 41 31 33 55"))));
    // It flips a value that picks a cold key, so a lane plans the very value that the next one saw.
    assert!(checked(&[&hex!("5f54 6001 18 80 5f55 33 01")[..], PICK, KEEP].concat()) > 0);
    assert_eq!(checked(&hex!("610400 5f a0")), 400);
    assert_eq!(checked(&hex!("618000 5f a0")), 0, "its log is too long to wait in memory");
}

#[test]
fn a_call_that_a_preparer_ran_teaches_its_cost_and_does_its_hint_credit() {
    let mut cluster = Cluster::new(&[], 8);
    cluster.rig.desk.cpu_tick = Duration::from_micros(80);
    let (lessons, state) = (Lessons::new(Programs::new(&SPEC)), cluster.rig.desk.state.clone());
    let mut follower = Warmer::new(Tier::Large, &SPEC, &lessons, state.clone());
    // A creation that multiplies a point. The leader would scout one whose hash it samples.
    let code = hex!("6040 5f 6060 5f 6007 5a fa");
    let signed = cluster.wallets.iter_mut().map(|wallet| {
        let raw = wallet.sign(TxKind::Create, U256::ZERO, &code);
        check(wallet, raw)
    });
    let call = { signed }.find(|it| it.transaction.hash[0] % 16 != 0).unwrap();
    follower.start(Order {
        tag: (),
        transaction: call.transaction.clone(),
        sender: call.sender,
        hint: Hint::default(),
        heeds_funds: true,
        reads_much_code: true,
        testify: None,
    });
    let mut hint = Hint::default();
    while follower.in_hand() > 0 {
        follower.turn(&cluster.rig.desk, |mut warmed| hint = warmed.hint());
        state.store().end_reads(|| true);
    }
    let (asks, function) = (hint.asks(), Function::of(&call.transaction));
    assert!(asks as usize > hint.keys.len(), "it names no precompile");
    // So only the leader's own measure can raise its guess.
    hint.cost = Cost::PAYMENT;
    cluster.hint = Box::new(move |_, _| hint.clone());
    cluster.submit(1, call);
    cluster.settle_receipted();
    cluster.run_for(ms(100));
    assert_eq!(cluster.rig.leader.run_ahead(), 1);
    assert!(cluster.rig.lessons.costs.guess(function) > Cost::PAYMENT);
    assert_eq!(cluster.counters.get("forewarn_hint_keys_total", &["used"]), u64::from(asks));
}

#[test]
fn a_rehearsal_stands_only_if_nothing_that_it_saw_has_changed() {
    // Two are rehearsed side by side, and their first rehearsals are back before any second one.
    let stood = |code: &[u8], has_block_time_stopped| {
        let mut cluster = Cluster::new(&[&burn(100_000), code, KEEP].concat(), 2);
        (cluster.rig.desk.cpu_tick, cluster.rig.desk.rehearsal_time) = (ms(30), Some(ms(3000)));
        cluster.has_block_time_stopped = has_block_time_stopped;
        (0..2).for_each(|wallet| _ = cluster.send(wallet, call));
        cluster.run_for(ms(5000));
        let stood = cluster.counters.get("forewarn_executions_total", &["rehearsal"]);
        cluster.settle_receipted();
        stood
    };
    let (timestamp, number, coinbase_balance) = (hex!("42"), hex!("43"), hex!("4131"));
    assert_eq!(stood(&timestamp, true), 2, "each pays the coinbase, and no more");
    assert_eq!(stood(&timestamp, false), 0);
    assert_eq!(stood(&number, true), 0);
    assert_eq!(stood(&hex!("5f40"), true), 0, "BLOCKHASH");
    assert_eq!(stood(&coinbase_balance, false), 1);
    assert_eq!(stood(STIR, false), 1);
}

#[test]
fn on_an_idle_cluster_a_transaction_is_applied_whatever_picks_its_keys() {
    let (number, timestamp, last_hash) =
        (&hex!("43")[..], &hex!("42")[..], &hex!("6001 43 03 40")[..]);
    for source in [number, timestamp, last_hash] {
        for (depth, gas, cpu_tick) in
            [(1, 2000, 0), (20, 2000, 0), (100, 2000, 0), (3, 300_000, 30)]
        {
            let step = [source, &hex!("01"), PICK].concat();
            let code = [&burn(gas), &hex!("33")[..], &step.repeat(depth), KEEP].concat();
            let mut cluster = Cluster::new(&code, 3);
            (cluster.rig.desk.cpu_tick, cluster.rig.desk.rehearsal_time) =
                (ms(cpu_tick), Some(ms(1000)));
            // A disk so slow that the idle blocks overtake it.
            (0..3).for_each(|wallet| _ = cluster.send(wallet, call));
            (0..400).for_each(|_| cluster.tick_by(ms(70)));
            cluster.settle_receipted();
        }
    }
}

#[test]
fn a_second_copy_is_refused_on_the_strength_of_the_first_ones_block() {
    let mut cluster = Cluster::new(&[0], 1);
    cluster.send(0, pay);
    cluster.wallets[0].nonce = 0;
    cluster.send(0, |wallet| {
        let raw = wallet.pay(Default::default(), 2);
        check(wallet, raw)
    });
    cluster.settle();
    let [winner] = cluster.included[..] else { panic!("{:?}", cluster.fates) };
    let refusal =
        Refusal::NonceTooLow { sender: cluster.wallets[0].address, nonce: 0, expected: 1 };
    assert_eq!(cluster.fates[1 - winner].refusal(), Some(&refusal));
}

#[test]
fn deployed_code_counts_towards_a_blocks_size() {
    // Deploys 24,000 bytes that begin with the new contract's own address.
    const DEPLOY: &[u8] = &hex!("30 5f52 615dc0 5f f3");
    let mut cluster = Cluster::new(&[0], 100);
    cluster.rig.desk.cpu_tick = ms(0);
    for wallet in 0..100 {
        cluster.send(wallet, |wallet| {
            wallet.gas_limit = 5_000_000;
            let raw = wallet.sign(TxKind::Create, U256::ZERO, DEPLOY);
            check(wallet, raw)
        });
    }
    cluster.settle_receipted();
    let blocks = Vec::from_iter(cluster.fates.iter().map(|it| it.end.clone().unwrap().1.unwrap()));
    let sizes = BTreeSet::from_iter(&blocks).into_iter();
    let largest = sizes.map(|block| blocks.iter().filter(|it| *it == block).count()).max();
    assert_eq!(largest, Some((1 << 20) / 24_000 + 1));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn shuffled_nonces_all_run_whatever_they_wait_for(
        order in Just((0..120).collect::<Vec<usize>>()).prop_shuffle(),
        calls in prop::collection::vec(any::<bool>(), 120),
        per_tick in 1..60usize,
        serial: bool,
        has_program: bool,
    ) {
        let (start, end) = (if has_program { &[] } else { NO_PROGRAM }, if serial { FEED_BACK } else { KEEP });
        let mut cluster = Cluster::new(&[start, STIR, PICK, MIX, PICK, end].concat(), 4);
        let sign = |(index, is_call): (usize, &bool)| (if *is_call { call } else { pay })(&mut cluster.wallets[index % 4]);
        let signed: Vec<_> = calls.iter().enumerate().map(sign).collect();
        for batch in order.chunks(per_tick) {
            batch.iter().for_each(|index| _ = cluster.submit(index / 4 % GATEWAYS, signed[*index].clone()));
            cluster.tick();
        }
        cluster.settle_receipted();
        prop_assert_eq!(cluster.counters.get("forewarn_executions_total", &["rehearsal"]), 0);
    }
}
