//! What a follower's word may cost the leader.

use std::cell::Cell;
use std::rc::Rc;

use forewarn_disk::Priority;
use forewarn_gateway::Checked;
use forewarn_ledger::testing::SPEC;
use forewarn_protocol::cost::{Cost, Function};
use forewarn_protocol::{Forward, Hint, Hinting, Recall, Round, Stranded, Upward};
use forewarn_state::{State, Use, Want};
use forewarn_types::{Key, Transaction, Witnesses};
use proptest::prelude::*;

use crate::cluster::{BUCKET_BITS, CONTRACT, Cluster, GATEWAYS, call, ms, pay, slot};
use crate::holds::pay_at;

/// Reads the slot that the caller picks, and asks for a block's hash, so that it has no program.
const CODE: &[u8] = &alloy_primitives::hex!("5f40 33 61ffff 16 6001 01 54");

fn picked(checked: &Checked) -> Key {
    slot(1 + u64::from(u16::from_be_bytes([checked.sender[18], checked.sender[19]])))
}

pub fn forward(ticket: u64, checked: &Checked) -> Forward {
    let Checked { ref transaction, sender, proof } = *checked;
    let (nonce, function, raw) =
        (transaction.nonce(), Function::of(transaction), transaction.raw.clone());
    Forward { ticket, sender, nonce, function, proof, hinting: Hinting::No, tag: None, raw }
}

/// Follower 0 names 1,000 new keys for each transaction. The others name the right one.
fn flooded(code: &[u8], wallets: usize) -> Cluster {
    let (mut cluster, mut next) = (Cluster::new(code, wallets), 1 << 20);
    cluster.hint = Box::new(move |node, checked| {
        next += 1000;
        let keys =
            if node == 0 { (next..next + 1000).map(slot).collect() } else { vec![picked(checked)] };
        Hint { keys, ..Hint::default() }
    });
    cluster
}

#[test]
fn a_follower_that_floods_is_soon_ignored_and_the_others_are_not() {
    // All at once, and spread over time.
    for per_tick in [2000, 1] {
        let mut cluster = flooded(CODE, 2000);
        for wallet in 0..2000 {
            cluster.send(wallet, call);
            (0..usize::from(wallet % per_tick == 0)).for_each(|_| cluster.tick());
        }
        cluster.settle_receipted();
        assert!(cluster.reads < 40_000, "{} reads", cluster.reads);
        let keys = |labels| cluster.counters.get("forewarn_hint_keys_total", labels);
        assert!(keys(&["0", "ignored"]) > 450_000);
        assert_eq!(keys(&["ignored"]), keys(&["0", "ignored"]));
        assert_eq!(keys(&["1", "wasted"]), 0);
    }
}

#[test]
fn a_flooder_is_told_at_once_to_send_no_long_hints_even_if_a_program_needs_none() {
    for code in [CODE, &CODE[2..]] {
        let mut cluster = flooded(code, 200);
        // Its first call teaches the program.
        for wallet in 1..GATEWAYS {
            cluster.send(wallet, call);
            cluster.settle_receipted();
        }
        let may_flood = |cluster: &Cluster| {
            cluster.gateways.each_ref().map(|gateway| gateway.wishes().asks_max >= 1000)
        };
        assert_eq!(may_flood(&cluster), [true; GATEWAYS]);
        (GATEWAYS..200).for_each(|wallet| _ = cluster.send(wallet, call));
        cluster.settle_receipted();
        assert_eq!(may_flood(&cluster), [false, true, true, true]);
        cluster.run_for(ms(2000));
        assert_eq!(may_flood(&cluster), [true; GATEWAYS]);
    }
}

#[test]
fn a_wrong_key_is_wasted_however_much_else_the_transaction_reads() {
    let (mut cluster, mut next) = (Cluster::new(CODE, 3000), 1 << 20);
    cluster.hint = Box::new(move |_, _| {
        next += 1;
        Hint { keys: vec![slot(next)], ..Hint::default() }
    });
    for wallet in 0..3000 {
        cluster.send(wallet, call);
        cluster.tick();
    }
    cluster.settle_receipted();
    let keys = |outcome| cluster.counters.get("forewarn_hint_keys_total", &[outcome]);
    assert!(keys("wasted") > 0);
    assert_eq!(keys("used"), 0);
}

#[test]
fn precompiles_that_a_hint_asks_for_in_vain_use_up_its_allowance() {
    let mut cluster = Cluster::new(CODE, 1000);
    cluster.hint = Box::new(|node, checked| {
        let mut hint = Hint { keys: vec![picked(checked)], ..Hint::default() };
        hint.inputs.gas = if node == 0 { 60_000 } else { 0 };
        hint
    });
    for wallet in 0..1000 {
        cluster.send(wallet, call);
        cluster.tick();
    }
    cluster.settle_receipted();
    let keys = |labels| cluster.counters.get("forewarn_hint_keys_total", labels);
    let (sent, ignored) = (1000 / GATEWAYS as u64, keys(&["0", "ignored"]));
    assert!(ignored > 3 * sent / 4, "{ignored} of {sent} hints were ignored");
    assert_eq!(keys(&["ignored"]), keys(&["0", "ignored"]));
}

#[test]
fn so_do_those_that_it_names_for_calls_that_a_preparer_runs() {
    // With no program, and gas enough to have paid for them.
    let code = [
        &crate::execution::burn(60_000)[..],
        &CODE[2..],
        &alloy_primitives::hex!("5f5f5f5f5f5f5f f2"),
    ]
    .concat();
    let mut cluster = Cluster::new(&code, 1000);
    let word = |n: u8| alloy_primitives::B256::with_last_byte(n);
    // A MODEXP of 64 bytes, for about 16,000 gas.
    let input = [&word(0)[..], &word(16)[..], &word(64)[..], &[0xff; 17]].concat();
    cluster.hint = Box::new(move |_, checked| {
        let accounts =
            [checked.sender, CONTRACT, SPEC.coinbase, Default::default()].map(Key::Account);
        let mut hint =
            Hint { keys: [&accounts[..], &[picked(checked)]].concat(), ..Hint::default() };
        (hint.inputs.bytes, hint.inputs.gas) =
            ([&[5, input.len() as u8], &input[..]].concat(), 19_999);
        hint
    });
    for wallet in 0..1000 {
        let call = call(&mut cluster.wallets[wallet]);
        cluster.submit(0, call);
        cluster.tick();
    }
    cluster.settle_receipted();
    assert!(cluster.rig.leader.run_ahead() > 900);
    let used = cluster.counters.get("forewarn_hint_keys_total", &["used"]);
    assert!(used <= 5000, "{used} keys were taken to be used");
}

#[test]
fn a_long_good_record_buys_no_long_flood() {
    let (mut cluster, mut next) = (Cluster::new(CODE, 200), 1 << 20);
    cluster.hint = Box::new(move |_, _| {
        next += 1000;
        Hint { keys: (next..next + 1000).map(slot).collect(), ..Hint::default() }
    });
    let mut cluster = cluster.mature();
    for wallet in 0..200 {
        let call = call(&mut cluster.wallets[wallet]);
        cluster.submit(0, call);
        cluster.run_for(ms(5));
    }
    cluster.settle_receipted();
    assert!(cluster.reads < 20_000, "{} reads", cluster.reads);
}

#[test]
fn nor_can_it_flood_through_transactions_that_never_run() {
    let mut cluster = flooded(CODE, 1000);
    for wallet in 0..1000 {
        cluster.wallets[wallet].nonce = 1;
        let early = call(&mut cluster.wallets[wallet]);
        cluster.submit(0, early);
        cluster.run_for(ms(10));
    }
    cluster.settle();
    assert!(cluster.reads < 8 * (16_384 + 11 * 250) + 1000, "{} reads", cluster.reads);
}

#[test]
fn a_forger_is_soon_down_to_a_few_tries_a_second_and_recovers_when_honest() {
    let mut cluster = Cluster::new(CODE, 7000);
    let follower = State::simulated(cluster.plain.0.clone(), 4 << 10, BUCKET_BITS, 2);
    let (forged_one_in, mut serial) = (Rc::new(Cell::new(10)), 0);
    let (share, mut reader) = (forged_one_in.clone(), follower.reader());
    cluster.hint = Box::new(move |_, checked| {
        let (key, testify, witnesses) = (picked(checked), Some(BUCKET_BITS), Witnesses::NONE);
        let (priority, usage) = (Priority::Needed, Use::Speculative);
        reader.read(&[Want { key, token: 0, priority, usage, witnesses, testify }], drop);
        follower.store().end_reads(|| true);
        let mut hint = Hint { keys: vec![key], ..Hint::default() };
        serial += 1;
        reader.poll(|loaded| {
            let is_forged = serial % share.get() == 0;
            let witness =
                loaded.witness.map(|it| if is_forged { it.falsified(serial) } else { it });
            witness.into_iter().for_each(|witness| hint.witnesses.push(witness));
        });
        hint
    });
    let mut wallets = 0..;
    // Sends one a millisecond. Returns the witnesses that passed, failed and were ignored.
    let mut phase = |one_in, count| {
        let counts = |cluster: &Cluster| {
            ["passed", "failed", "ignored"]
                .map(|it| cluster.counters.get("forewarn_witnesses_total", &[it]))
        };
        let before = counts(&cluster);
        forged_one_in.set(one_in);
        for wallet in wallets.by_ref().take(count) {
            let call = call(&mut cluster.wallets[wallet]);
            cluster.submit(0, call);
            cluster.tick();
        }
        cluster.settle_receipted();
        let after = counts(&cluster);
        [0, 1, 2].map(|at| after[at] - before[at])
    };
    let [passed, failed, ignored] = phase(10, 3000);
    assert!(
        passed > 2400 && failed > 256 && ignored == 0,
        "one that is sometimes stale keeps its tries"
    );
    let [passed, failed, _] = phase(1, 500);
    assert!(passed == 0 && failed < 280, "{failed}");
    let [_, failed, _] = phase(1, 1000);
    assert!(failed <= 20, "{failed}");
    phase(u64::MAX, 1000);
    let [passed, _, ignored] = phase(u64::MAX, 1000);
    assert!(passed > 800 && ignored == 0, "{passed}, {ignored}");
}

#[test]
fn a_forger_gets_no_more_tries_by_sending_many_witnesses_at_once() {
    // It reads the 200 slots that follow the one which the caller picks.
    let code =
        alloy_primitives::hex!("60c8 5b 80 33 617fff 16 01 6020 02 54 50 6001 90 03 80 6002 57");
    let mut cluster = Cluster::new(&code, 20);
    let follower = State::simulated(cluster.plain.0.clone(), 4 << 10, BUCKET_BITS, 2);
    let mut reader = follower.reader();
    cluster.hint = Box::new(move |_, checked| {
        let first = u64::from(u16::from_be_bytes([checked.sender[18] & 0x7f, checked.sender[19]]));
        let (priority, usage, witnesses) = (Priority::Needed, Use::Speculative, Witnesses::NONE);
        let testify = Some(BUCKET_BITS);
        let want = |key| Want { key, token: 0, priority, usage, witnesses, testify };
        reader.read(&Vec::from_iter((1..=200).map(|n| want(slot(32 * (first + n))))), drop);
        follower.store().end_reads(|| true);
        let mut hint = Hint::default();
        reader
            .poll(|it| it.witness.into_iter().for_each(|it| hint.witnesses.push(it.falsified(1))));
        hint
    });
    for wallet in 0..20 {
        let call = call(&mut cluster.wallets[wallet]);
        cluster.submit(0, call);
    }
    cluster.settle_receipted();
    let failed = cluster.counters.get("forewarn_witnesses_total", &["failed"]);
    assert!((256..=256 + 32).contains(&failed), "{failed}");
}

#[test]
fn one_followers_hints_leave_room_for_the_others() {
    let mut cluster = Cluster::new(CODE, 3000);
    cluster.reads_per_tick = 0;
    // Ever smaller, so that they would fill the room to its last byte.
    let mut sizes = (0..).map(|n: u32| (250_000 >> (n.saturating_sub(380).min(900) / 50)).max(1));
    cluster.hint = Box::new(move |node, checked| {
        let mut hint = Hint { keys: vec![picked(checked)], ..Hint::default() };
        hint.inputs.bytes = vec![0xff; if node == 0 { sizes.next().unwrap() } else { 1000 }];
        hint
    });
    for wallet in 0..1601 {
        let call = call(&mut cluster.wallets[wallet]);
        cluster.submit(usize::from(wallet == 1600), call);
        if wallet >= 1599 {
            cluster.run_for(ms(3));
        }
    }
    let ignored = |node| cluster.counters.get("forewarn_hint_keys_total", &[node, "ignored"]);
    assert_eq!((ignored("0") > 0, ignored("1")), (true, 0));
}

#[test]
fn a_false_proof_refuses_nothing_and_costs_only_its_follower() {
    let mut cluster = Cluster::new(&[0], 400);
    for (round, spoiled) in [(0, 1), (1, 1), (2, 2)] {
        for wallet in 0..400 {
            let (mut payment, node) = (pay(&mut cluster.wallets[wallet]), wallet % GATEWAYS);
            let (_, mut proof) =
                Transaction::prove_senders(&[&payment.transaction]).remove(0).unwrap();
            proof.0[95] ^= u8::from(node == 2);
            payment.proof = Some(proof);
            cluster.submit(node, payment);
        }
        cluster.settle_receipted();
        let batches = |labels| cluster.counters.get("forewarn_spoiled_batches_total", labels);
        assert_eq!(batches(&[]), batches(&["2"]));
        assert!((spoiled..=2 * spoiled).contains(&batches(&[])), "round {round}");
        (0..240).for_each(|_| cluster.tick_by(ms(25)));
    }
}

fn extreme() -> impl Strategy<Value = u64> {
    prop_oneof![0..4u64, u64::MAX - 2.., any::<u64>()]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn no_numbers_from_a_follower_make_the_leader_panic_or_lose_room(
        lies in prop::collection::vec(
            ((extreme(), 0..3usize, extreme(), extreme()), (extreme(), extreme(), extreme()), 0..128u8),
            0..300,
        ),
    ) {
        let mut cluster = Cluster::new(CODE, 4);
        let (mut round, mut sequence) = (Round { term: 1, boot: 1, number: 1 }, 0);
        for ((ticket, wallet, nonce, cost), (boot, number, true_nonce), choices) in lies {
            let chosen = |bit: u8| choices >> bit & 1 == 1;
            let mut forward = forward(ticket, &pay_at(true_nonce.min(u64::MAX - 1))(&mut cluster.wallets[wallet]));
            let sender = cluster.wallets[ticket as usize % 3].address;
            let hinting = if chosen(0) { Hinting::Begun } else { Hinting::IfAdmitted };
            forward = Forward { sender, nonce, hinting, function: Function(cost), ..forward };
            let keys = vec![slot(nonce); usize::from(choices)];
            let hint = Hint { unfunded: chosen(1), cost: Cost(cost as u32), keys, ..Hint::default() };
            if choices < 4 {
                (round, sequence) = (Round { term: 1, boot, number }, 0);
            } else if choices < 12 {
                forward.raw.truncate(usize::from(choices) * 8);
            }
            let hints = vec![(ticket, hint); usize::from(chosen(2)) * 2];
            let stranded = Vec::from_iter(chosen(6).then_some(Stranded { ticket, sender, nonce, missing: cost }));
            let forwards = vec![forward; usize::from(chosen(3)) + usize::from(chosen(4))];
            let recalls = Vec::from_iter((chosen(0) && chosen(5)).then_some(Recall { ticket, sender, nonce }));
            cluster.rig.desk.arrivals.push_back((GATEWAYS as u16, Upward { round, sequence, forwards, hints, stranded, recalls, ..Upward::default() }));
            sequence += 1;
            cluster.tick_by(ms(if chosen(5) { 20 } else { 0 }));
        }
        cluster.settle();
        cluster.send(3, pay);
        cluster.settle_receipted();
    }
}
