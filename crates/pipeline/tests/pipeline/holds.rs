//! Early nonces, and what a hash promises.

use alloy_primitives::{U256, hex};
use forewarn_ledger::testing::{Wallet, contract};
use forewarn_pipeline::gateway::Checked;
use forewarn_pipeline::protocol::Upward;
use forewarn_types::{Account, Refusal, Value};

use crate::cluster::{CONTRACT, Cluster, GATEWAYS, call, check, ms, pay};
use crate::execution::burn;

pub fn pay_at(nonce: u64) -> impl Fn(&mut Wallet) -> Checked {
    move |wallet| {
        wallet.nonce = nonce;
        pay(wallet)
    }
}

#[test]
fn a_gap_is_announced_and_in_the_end_refused_and_counted() {
    let mut cluster = Cluster::new(&[0], 1);
    cluster.send(0, pay_at(3));
    cluster.run_for(ms(50));
    assert!(cluster.fates[0].has_hash);
    cluster.run_for(ms(4900));
    assert!(cluster.fates[0].end.is_none());
    assert!(cluster.settle() < 200);
    let sender = cluster.wallets[0].address;
    let refusal = Refusal::NonceTooHigh { sender, nonce: 3, expected: 0 };
    assert_eq!(cluster.fates[0].refusal().unwrap().0, refusal);
    assert_eq!(cluster.counters.get("forewarn_dropped_total", &["gap"]), 1);
}

#[test]
fn a_held_transaction_counts_as_dropped_only_if_a_rival_took_its_nonce() {
    let mut cluster = Cluster::new(&[0], 1);
    cluster.send(0, pay_at(1));
    cluster.wallets[0].nonce = 1;
    cluster.send(0, call);
    cluster.run_for(ms(50));
    cluster.send(0, pay_at(0));
    cluster.run_for(ms(1100));
    assert_eq!(cluster.included.len(), 2);
    assert_eq!(cluster.counters.get("forewarn_dropped_total", &["superseded"]), 1);
}

#[test]
fn a_gap_too_wide_to_wait_for_gets_no_hash() {
    let mut cluster = Cluster::new(&[0], 1);
    cluster.send(0, pay_at(u64::MAX - 1));
    assert!(cluster.settle() < 100 && !cluster.fates[0].has_hash);
    assert!(matches!(cluster.fates[0].refusal(), Some((Refusal::NonceTooHigh { .. }, _))));
}

#[test]
fn a_hold_lasts_while_its_sender_makes_progress() {
    let mut cluster = Cluster::new(&[0], 1);
    cluster.send(0, pay_at(40));
    // For longer than any limit of the leader's or the gateway's.
    for nonce in 0..40 {
        (0..180).for_each(|_| cluster.tick_by(ms(25)));
        cluster.send(0, pay_at(nonce));
    }
    assert!(cluster.fates[0].has_hash);
    cluster.settle_receipted();
}

#[test]
fn a_hold_outlives_broken_links_and_a_halt() {
    let mut cluster = Cluster::new(&[0], 1);
    (1..=20).for_each(|nonce| _ = cluster.send(0, pay_at(nonce)));
    cluster.run_for(ms(100));
    assert!(cluster.fates.iter().all(|fate| fate.has_hash));
    cluster.rig.desk.is_halted = true;
    cluster.gateways.iter_mut().for_each(|gateway| gateway.link_broke(0));
    cluster.run_for(ms(8000));
    cluster.rig.desk.is_halted = false;
    cluster.send(0, pay_at(0));
    cluster.settle_receipted();
}

#[test]
fn a_withdrawn_copy_never_runs() {
    // While it is queued, while it is being warmed, and once it is held.
    for (ticks, reads_per_tick) in [(0, 1), (5, 0), (100, 1)] {
        let mut cluster = Cluster::new(&[0], 1);
        cluster.reads_per_tick = reads_per_tick;
        let early = pay_at(1)(&mut cluster.wallets[0]);
        let round = forewarn_pipeline::protocol::Round { term: 1, boot: 9, number: 1 };
        let forwards = vec![crate::allowances::forward(0, &early)];
        let (node, arrivals) = (GATEWAYS as u8, &mut cluster.rig.desk.arrivals);
        arrivals.push_back((node, Upward { round, sequence: 0, offers: vec![], forwards }));
        cluster.run_for(ms(ticks));
        let round = forewarn_pipeline::protocol::Round { number: 2, ..round };
        cluster.rig.desk.arrivals.push_back((node, Upward { round, ..Upward::default() }));
        cluster.reads_per_tick = 1;
        cluster.send(0, pay_at(0));
        assert!(cluster.settle_receipted() < 50);
        assert_eq!(cluster.plain.0[&forewarn_types::Key::Account(early.sender)].account().nonce, 1);
    }
}

#[test]
fn holds_are_not_refused_when_a_creation_has_closed_their_gap() {
    // The sender delegates to code that creates a contract, which moves its nonce.
    let sender = Wallet::new(0).address;
    let [(key, account), code] = contract(sender, &[&hex!("ef0100")[..], &CONTRACT[..]].concat());
    let account = Account { balance: U256::from(1u64 << 60), ..account.account() };
    let delegation = [(key, Value::Account(account)), code];
    let mut cluster = Cluster::with_state(&hex!("5f5f5f f0"), 2, delegation);
    (2..6).for_each(|nonce| _ = cluster.send(0, pay_at(nonce)));
    cluster.run_for(ms(500));
    cluster.send(1, |wallet| {
        let raw = wallet.sign(sender.into(), U256::ZERO, &[]);
        check(wallet, raw)
    });
    cluster.settle_receipted();
}

#[test]
fn a_slow_nonce_that_a_hash_waits_for_is_put_off_and_not_refused() {
    let mut cluster = Cluster::new(&burn(100_000), 200);
    (cluster.rig.desk.cpu_tick, cluster.rig.desk.rehearsal_time) = (ms(10), Some(ms(500)));
    let waiting = cluster.send(0, pay_at(1));
    // Others keep the slow threads' queue full, for longer than a hold on its own would last.
    let mut slow = None;
    for wallet in 1..200 {
        cluster.send(wallet, call);
        cluster.run_for(ms(60));
        if wallet == 60 {
            cluster.wallets[0].nonce = 0;
            slow = Some(cluster.send(0, call));
        }
    }
    cluster.settle();
    assert!(cluster.fates.iter().filter(|fate| fate.is_shed()).count() > 50);
    assert!(cluster.fates[waiting].has_hash);
    for id in [slow.unwrap(), waiting] {
        assert!(cluster.fates[id].receipt().is_some(), "{:?}", cluster.fates[id]);
    }
}
