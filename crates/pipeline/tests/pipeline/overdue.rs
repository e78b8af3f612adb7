//! However little the leader gets done, a call has its verdict before its 10 s are over.

use forewarn_types::Refusal;

use crate::cluster::{Cluster, Id, call, ms, pay};
use crate::execution::burn;
use crate::holds::pay_at;
use crate::overload::start_mature;

/// Each call's refusal, or `None` for a receipt.
#[track_caller]
fn verdicts(cluster: &Cluster, calls: &[Id]) -> Vec<Option<Refusal>> {
    let fates = calls.iter().map(|id| &cluster.fates[*id]);
    let late = fates.clone().filter(|it| it.end.as_ref().is_none_or(|(took, _)| *took > ms(9000)));
    assert_eq!(late.count(), 0, "of {} calls, these had no verdict in time", calls.len());
    fates.map(|fate| fate.refusal().cloned()).collect()
}

#[test]
fn a_backlog_that_was_admitted_at_a_speed_that_the_leader_lacks_is_refused() {
    let mut cluster = Cluster::new(&[0], 1000);
    cluster.reads_per_tick = 0;
    let calls = Vec::from_iter((0..2000).map(|at| cluster.send(at % 1000, pay)));
    for _ in 0..200 {
        cluster.reads_per_tick = 1;
        cluster.tick_by(ms(50));
    }
    let refusals = Vec::from_iter(verdicts(&cluster, &calls).into_iter().flatten());
    assert!(refusals.len() > 1000 && refusals.iter().all(|it| *it == Refusal::Overloaded));
    cluster.reads_per_tick = 100;
    cluster.settle();
}

#[test]
fn slow_jobs_that_wait_for_a_thread_among_payments_are_refused_with_their_later_nonces() {
    let (mut cluster, mut crowd) = start_mature(&burn(1_000_000));
    // The rehearsers get next to no CPU.
    (cluster.rig.desk.cpu_tick, cluster.rig.desk.rehearsal_time) = (ms(1), Some(ms(30_000)));
    let mut calls = Vec::new();
    for wallet in 0..10 {
        cluster.wallets[wallet].gas_limit = 1 << 24;
        calls.extend([cluster.send(wallet, call), cluster.send(wallet, pay)]);
    }
    for _ in 0..1000 {
        crowd.run(&mut cluster, 1, 1);
        cluster.tick_by(ms(9));
    }
    assert!(verdicts(&cluster, &calls).iter().all(|it| *it == Some(Refusal::Overloaded)));
    cluster.settle();
}

#[test]
fn on_an_idle_leader_a_slow_job_takes_as_long_as_it_needs() {
    let mut cluster = Cluster::new(&burn(1_000_000), 1);
    (cluster.rig.desk.cpu_tick, cluster.rig.desk.rehearsal_time) = (ms(1), Some(ms(30_000)));
    cluster.wallets[0].gas_limit = 1 << 24;
    cluster.send(0, call);
    assert!(cluster.settle_receipted() >= 30_000);
}

#[test]
fn on_an_idle_leader_a_long_run_of_slow_jobs_is_refused_from_where_its_time_ends() {
    let mut cluster = Cluster::new(&burn(1_000_000), 1);
    (cluster.rig.desk.cpu_tick, cluster.rig.desk.rehearsal_time) = (ms(1), Some(ms(300)));
    cluster.wallets[0].gas_limit = 1 << 24;
    let calls = Vec::from_iter((0..100).map(|_| cluster.send(0, call)));
    cluster.settle();
    let verdicts = verdicts(&cluster, &calls);
    let (applied, refused) = verdicts.split_at(verdicts.partition_point(Option::is_none));
    assert!(applied.len() >= 10 && refused.iter().all(|it| *it == Some(Refusal::Overloaded)));
}

#[test]
fn a_job_is_not_overdue_while_its_earlier_nonces_keep_coming() {
    let mut cluster = Cluster::new(&[0], 1);
    cluster.send(0, pay_at(5));
    for nonce in 0..5 {
        cluster.run_for(ms(4000));
        cluster.send(0, pay_at(nonce));
    }
    cluster.settle_receipted();
}
