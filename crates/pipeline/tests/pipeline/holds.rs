//! Early nonces, and rivals for one nonce.

use std::collections::BTreeMap;

use alloy_primitives::{U256, hex};
use forewarn_gateway::{Batch, Call, Checked, Effects};
use forewarn_ledger::testing::{Wallet, contract};
use forewarn_protocol::Upward;
use forewarn_types::{Account, Key, Refusal, Value};

use crate::cluster::{CONTRACT, Caller, Cluster, GATEWAYS, LEADER, call, check, ms, pay};

pub fn pay_at(nonce: u64) -> impl Fn(&mut Wallet) -> Checked {
    move |wallet| {
        wallet.nonce = nonce;
        pay(wallet)
    }
}

#[test]
fn an_early_nonce_waits_and_in_the_end_is_refused() {
    let mut cluster = Cluster::new(&[0], 1);
    cluster.send(0, pay_at(3));
    cluster.run_for(ms(4950));
    assert!(cluster.fates[0].end.is_none());
    assert!(cluster.settle() < 200);
    let sender = cluster.wallets[0].address;
    let refusal = Refusal::NonceTooHigh { sender, nonce: 3, expected: 0 };
    assert_eq!(cluster.fates[0].refusal(), Some(&refusal));
}

#[test]
fn of_rivals_for_a_nonce_the_first_to_come_wins_however_long_it_waits() {
    // The first waits for an earlier nonce; or for the disk, which the second does not need.
    for (nonce, pause) in [(1, 2), (1, 1500), (0, 2)] {
        let mut cluster = Cluster::new(&[0], 1);
        cluster.reads_per_tick = 0;
        let first = cluster.send(0, pay_at(nonce));
        cluster.run_for(ms(pause));
        cluster.wallets[0].nonce = nonce;
        let second = cluster.send(0, call);
        cluster.run_for(ms(pause + 20));
        cluster.reads_per_tick = 9;
        (0..nonce).for_each(|nonce| _ = cluster.send(0, pay_at(nonce)));
        cluster.settle();
        assert!(cluster.fates[first].receipt().is_some());
        assert!(matches!(cluster.fates[second].refusal(), Some(Refusal::NonceTooLow { .. })));
    }
}

#[test]
fn a_rival_runs_if_the_first_is_refused() {
    let mut cluster = Cluster::new(&[0], 1);
    cluster.wallets[0].nonce = 1;
    let poor = cluster.send(0, |wallet| {
        let raw = wallet.sign(CONTRACT.into(), U256::from(1u128 << 90), &[]);
        check(wallet, raw)
    });
    cluster.run_for(ms(20));
    [1, 0].into_iter().for_each(|nonce| _ = cluster.send(0, pay_at(nonce)));
    assert!(cluster.settle() < 50);
    assert!(matches!(cluster.fates[poor].refusal(), Some(Refusal::Invalid(_))));
    assert_eq!(cluster.included.len(), 2);
}

#[test]
fn a_gap_too_wide_to_wait_for_is_refused_at_once() {
    let mut cluster = Cluster::new(&[0], 1);
    cluster.send(0, pay_at(u64::MAX - 1));
    assert!(cluster.settle() < 100);
    assert!(matches!(cluster.fates[0].refusal(), Some(Refusal::NonceTooHigh { .. })));
}

#[test]
fn a_refusal_fails_the_calls_of_its_batch_that_wait_for_its_nonce_and_no_others() {
    let (mut cluster, batch) = (Cluster::new(&[0], 2), Batch::default());
    let wallet = &mut cluster.wallets[0];
    let raw = wallet.sign(CONTRACT.into(), U256::from(1u128 << 90), &[]);
    let calls = [check(wallet, raw), pay(wallet), pay(wallet), pay_at(1)(&mut cluster.wallets[1])];
    let [poor, second, third, other] =
        calls.map(|it| cluster.submit_in(Some(batch.clone()), 0, it));
    let apart = cluster.send(0, pay_at(3));
    cluster.run_for(ms(30));
    assert!(matches!(cluster.fates[poor].refusal(), Some(Refusal::Invalid(_))));
    assert!(
        [second, third].iter().all(|id| cluster.fates[*id].refusal() == Some(&Refusal::Stranded))
    );
    (0..3).for_each(|nonce| _ = cluster.send(0, pay_at(nonce)));
    cluster.send(1, pay_at(0));
    cluster.settle();
    assert!([other, apart].iter().all(|id| cluster.fates[*id].receipt().is_some()));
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
    cluster.settle_receipted();
}

#[test]
fn a_hold_outlives_broken_links() {
    let mut cluster = Cluster::new(&[0], 1);
    (1..=20).for_each(|nonce| _ = cluster.send(0, pay_at(nonce)));
    cluster.run_for(ms(100));
    cluster.gateways.iter_mut().for_each(|gateway| gateway.link_broke(LEADER));
    cluster.run_for(ms(3000));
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
        let round = forewarn_protocol::Round { term: 1, boot: 9, number: 1 };
        let forwards = vec![crate::allowances::forward(0, &early)];
        let (node, arrivals) = (GATEWAYS as u16, &mut cluster.rig.desk.arrivals);
        arrivals.push_back((node, Upward { round, forwards, ..Upward::default() }));
        cluster.run_for(ms(ticks));
        let round = forewarn_protocol::Round { number: 2, ..round };
        cluster.rig.desk.arrivals.push_back((node, Upward { round, ..Upward::default() }));
        cluster.reads_per_tick = 1;
        cluster.send(0, pay_at(0));
        assert!(cluster.settle_receipted() < 50);
        assert_eq!(cluster.plain.0[&Key::Account(early.sender)].account().nonce, 1);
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

/// A sender whose account the leader has, with nonces 1 to 2,000 out and 0 missing.
fn far_ahead() -> Cluster {
    let mut cluster = Cluster::new(&[0], 1);
    (1..=2000).for_each(|nonce| _ = cluster.send(0, pay_at(nonce)));
    cluster.run_for(ms(3000));
    assert!((1..100).contains(&cluster.reads), "only the nearest are warmed: {}", cluster.reads);
    cluster
}

#[test]
fn nonces_far_behind_a_gap_are_warmed_once_it_closes_and_then_with_their_hints() {
    for breaks_links in [false, true] {
        let mut cluster = far_ahead();
        if breaks_links {
            cluster.gateways.iter_mut().for_each(|gateway| gateway.link_broke(LEADER));
            cluster.run_for(ms(200));
        }
        cluster.send(0, pay_at(0));
        assert!(cluster.settle_receipted() < 200);
        assert_eq!(cluster.counters.get("forewarn_hints_late_total", &[]), 0);
        assert!(cluster.reads < 2100, "{}", cluster.reads);
    }
}

#[test]
fn nonces_far_behind_a_gap_that_stays_are_refused_unread() {
    let mut cluster = far_ahead();
    assert!((1950..2200).contains(&cluster.settle()));
    assert!(cluster.reads < 100, "{}", cluster.reads);
    let sender = cluster.wallets[0].address;
    for (nonce, fate) in (1..).zip(&cluster.fates) {
        assert_eq!(fate.refusal(), Some(&Refusal::NonceTooHigh { sender, nonce, expected: 0 }));
    }
}

#[test]
fn a_refusal_for_load_is_not_hidden_by_calls_of_its_batch_that_wait_at_other_gaps() {
    let (mut cluster, batch) = (far_ahead(), Batch::default());
    // One is held, one is parked, and one is beyond any window.
    let [held, parked, refused] = [5, 2001, 100_000].map(|nonce| {
        let payment = pay_at(nonce)(&mut cluster.wallets[0]);
        cluster.submit_in(Some(batch.clone()), 0, payment)
    });
    cluster.run_for(ms(30));
    assert!(cluster.fates[refused].is_shed() && cluster.fates[parked].is_shed());
    cluster.run_for(ms(500));
    assert!(cluster.fates[held].is_shed());
    cluster.send(0, pay_at(0));
    cluster.settle();
    assert_eq!(cluster.included.len(), 2001, "those of other requests wait on");
}

/// A sender whose next nonce is `next`, which the leader will know only at the turn of one of its jobs.
fn unknown_at(next: u64) -> Cluster {
    let wallet = Wallet::new(0);
    let account = Account { balance: U256::from(1u128 << 80), nonce: next, ..Account::default() };
    let cold = [(Key::Account(wallet.address), Value::Account(account))];
    let mut cluster = Cluster::with_cold_state(&[0], 0, [], cold);
    cluster.wallets.push(wallet);
    cluster
}

/// Sends a batch with an invalid payment for the nonce `refused`, and valid ones for `nonces`.
fn batch_with_refusal(cluster: &mut Cluster, refused: u64, nonces: &[u64]) {
    let (batch, now) = (Some(Batch::default()), cluster.now());
    let call =
        Call { client: Caller::default(), at: now, earliest: Some(now), batch: batch.clone() };
    let (invalid, why) = (pay_at(refused)(&mut cluster.wallets[0]), Refusal::Invalid("gas".into()));
    cluster.gateways[0].refuse(&invalid, call, why, &mut Effects::default());
    for nonce in nonces {
        let payment = pay_at(*nonce)(&mut cluster.wallets[0]);
        cluster.submit_in(batch.clone(), 0, payment);
    }
    cluster.settle();
}

#[test]
fn a_refusal_for_a_nonce_that_is_long_used_strands_nothing() {
    // With the second, the new payment is parked at first.
    for next in [4, 1000] {
        let mut cluster = unknown_at(next);
        batch_with_refusal(&mut cluster, 0, &[2, next]);
        assert!(matches!(cluster.fates[0].refusal(), Some(Refusal::NonceTooLow { .. })));
        assert!(cluster.fates[1].receipt().is_some(), "{:?}", cluster.fates[1]);
    }
}

#[test]
fn a_refusal_for_the_next_nonce_strands_its_batch_as_soon_as_that_is_known() {
    let mut cluster = unknown_at(4);
    batch_with_refusal(&mut cluster, 4, &[5, 6, 1000]);
    for (fate, within) in cluster.fates.iter().zip([30, 30, 530]) {
        assert_eq!(fate.refusal(), Some(&Refusal::Stranded));
        assert!(fate.end.as_ref().is_some_and(|(took, _)| *took < ms(within)), "{fate:?}");
    }
}

#[test]
fn an_old_repeat_does_not_shut_out_the_next_nonce() {
    let mut cluster = unknown_at(20_000);
    let [_, new] = [0, 20_000].map(|nonce| cluster.send(0, pay_at(nonce)));
    cluster.settle();
    assert!(cluster.fates[new].receipt().is_some(), "{:?}", cluster.fates[new]);
}

/// A bank pays 100 times a second, and each call takes a connection until it is answered. A payment
/// that fails is sent again 3 s later, the lowest nonce first, and its first one is lost on the way. If it
/// `heeds_gaps`, it sends a nonce that an error names at once. Returns how many payments lack a receipt after a minute.
fn bank_arrears(connections: usize, heeds_gaps: bool) -> u64 {
    let mut cluster = Cluster::new(&[0], 1);
    let (mut due, mut calls) = (BTreeMap::from([(0, ms(3000))]), Vec::<(u64, usize)>::new());
    let (began, mut receipts) = (cluster.now(), 0);
    for next in 1..6000 {
        let now = cluster.now() - began;
        due.insert(next, now);
        for (nonce, id) in calls.extract_if(.., |(_, id)| cluster.fates[*id].end.is_some()) {
            match cluster.fates[id].receipt() {
                Some(_) => receipts += 1,
                None => _ = due.insert(nonce, now + ms(3000)),
            }
            if let Some(Refusal::NonceTooHigh { expected, .. }) = cluster.fates[id].refusal()
                && heeds_gaps
            {
                due.range_mut(*expected..=nonce).for_each(|(_, at)| *at = now);
            }
        }
        let free = connections - calls.len();
        for (nonce, _) in due.extract_if(.., |_, at| *at <= now).take(free) {
            calls.push((nonce, cluster.send(0, pay_at(nonce))));
        }
        (0..2).for_each(|_| cluster.tick_by(ms(5)));
    }
    6000 - receipts
}

#[test]
fn a_bank_that_sends_a_missing_nonce_at_once_catches_up_over_few_connections() {
    assert!(bank_arrears(228, true) < 100);
}

#[test]
#[should_panic(expected = "known bug H18")]
fn a_bank_whose_connections_fill_at_a_gap_catches_up() {
    assert!(bank_arrears(500, false) < 100, "it catches up if it has connections to spare");
    let arrears = bank_arrears(228, false);
    assert!(arrears < 4000, "it has got worse: {arrears}");
    assert!(arrears < 100, "known bug H18: {arrears} of 6,000 payments have no receipt");
}

#[test]
fn a_nonce_that_a_smart_accounts_code_uses_up_releases_the_next() {
    let owner = Wallet::new(0).address;
    let [(key, account), code] = contract(owner, &[&hex!("ef0100"), CONTRACT.as_slice()].concat());
    let funded = Account { balance: U256::from(1u128 << 80), ..account.account() };
    // Each call of the account creates a contract.
    let mut cluster =
        Cluster::with_state(&hex!("5f5f5ff0"), 2, [(key, Value::Account(funded)), code]);
    let create = |cluster: &mut Cluster, wallet: usize, nonce| {
        cluster.wallets[wallet].nonce = nonce;
        cluster.send(wallet, |it| {
            let raw = it.sign(owner.into(), U256::ZERO, &[]);
            check(it, raw)
        });
        cluster.run_for(ms(20));
    };
    // Its own run, in reverse. Then one that waits for another's call.
    [5, 3, 1, 8].into_iter().for_each(|nonce| create(&mut cluster, 0, nonce));
    assert_eq!(cluster.included.len(), 3);
    create(&mut cluster, 1, 0);
    assert_eq!(cluster.included.len(), 5);
    cluster.settle_receipted();
}
