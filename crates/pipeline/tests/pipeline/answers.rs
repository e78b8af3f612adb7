//! Equal bytes pay once, and one call is told so.

use forewarn_pipeline::SubmitError::Duplicate;

use crate::cluster::{Cluster, GATEWAYS, LEADER, ms, pay};
use crate::holds::pay_at;

#[track_caller]
fn assert_one_success(cluster: &Cluster, calls: usize) {
    let fates = &cluster.fates[..calls];
    assert_eq!(fates.iter().filter(|fate| fate.receipt().is_some()).count(), 1, "{fates:?}");
    assert_eq!(fates.iter().filter(|fate| fate.error() == Some(&Duplicate)).count(), calls - 1);
}

#[test]
fn of_equal_calls_at_one_node_or_several_exactly_one_succeeds() {
    // Together; while the first is held; and around the commit.
    for (nonce, pause) in [(0, 0), (1, 100), (0, 1), (0, 150)] {
        let mut cluster = Cluster::new(&[0], 1);
        let payment = pay_at(nonce)(&mut cluster.wallets[0]);
        for call in 0..10 {
            cluster.submit(call % GATEWAYS, payment.clone());
            cluster.run_for(ms(pause));
        }
        (0..nonce).for_each(|nonce| _ = cluster.send(0, pay_at(nonce)));
        cluster.settle();
        assert_one_success(&cluster, 10);
    }
}

#[test]
fn a_call_whose_copy_was_applied_succeeds_whenever_its_link_breaks() {
    for ticks in 0..12 {
        let mut cluster = Cluster::new(&[0], 1);
        let payment = pay(&mut cluster.wallets[0]);
        (0..2).for_each(|node| _ = cluster.submit(node, payment.clone()));
        cluster.run_for(ms(ticks));
        cluster.gateways.iter_mut().for_each(|gateway| gateway.link_broke(LEADER));
        cluster.settle();
        assert_one_success(&cluster, 2);
    }
}

#[test]
fn a_repeat_is_a_duplicate_for_two_seconds_and_then_gets_the_original_answer() {
    let mut cluster = Cluster::new(&[0], 1);
    let payment = pay(&mut cluster.wallets[0]);
    cluster.submit(0, payment.clone());
    while cluster.included.is_empty() {
        cluster.tick();
    }
    cluster.run_for(ms(1999));
    cluster.submit(1, payment.clone());
    cluster.tick();
    let late = [1, 2].map(|node| cluster.submit(node, payment.clone()));
    cluster.settle();
    assert_one_success(&cluster, 2);
    let block = |id: usize| cluster.fates[id].end.clone().unwrap().1;
    assert_eq!(late.map(block), [block(0), block(0)]);
}

#[test]
fn a_call_after_an_equal_one_that_failed_succeeds() {
    for node in [0, 1] {
        let mut cluster = Cluster::new(&[0], 1);
        let early = pay_at(1)(&mut cluster.wallets[0]);
        let failed = cluster.submit(0, early.clone());
        cluster.settle();
        assert!(cluster.fates[failed].refusal().is_some());
        cluster.send(0, pay_at(0));
        let again = cluster.submit(node, early);
        cluster.settle();
        assert!(cluster.fates[again].receipt().is_some(), "{:?}", cluster.fates[again]);
    }
}
