//! Transactions with a signed deadline.

use forewarn_types::Refusal;

use crate::cluster::{Cluster, ms};
use crate::holds::pay_at;

/// Its deadline is so long from now.
fn send(cluster: &mut Cluster, wallet: usize, nonce: u64, in_ms: i64) -> (usize, u64) {
    let deadline_ms = (cluster.now().as_millis() as u64).saturating_add_signed(in_ms);
    cluster.wallets[wallet].set_deadline(deadline_ms);
    (cluster.send(wallet, pay_at(nonce)), deadline_ms)
}

#[test]
fn a_refusal_for_lateness_waits_for_a_block_that_is_past_the_deadline() {
    let mut cluster = Cluster::new(&[0], 1);
    cluster.run_for(ms(1_300 - cluster.now().as_millis() as u64 % 1_000));
    let head = cluster.head();
    // The idle second's block is past the first, and not the second.
    for (in_ms, blocks) in [(-600, 0), (-100, 1)] {
        let (id, deadline_ms) = send(&mut cluster, 0, 0, in_ms);
        assert!(cluster.settle() < 200);
        assert_eq!(cluster.fates[id].refusal(), Some(&Refusal::Expired { deadline_ms }));
        assert_eq!(cluster.head(), head + blocks);
    }
}

#[test]
fn a_block_of_exactly_the_deadlines_time_may_hold_it() {
    let mut cluster = Cluster::new(&[0], 2).mature();
    cluster.has_block_time_stopped = true;
    let [(exact, _), (late, _)] =
        [(0, 0), (1, -1)].map(|(wallet, in_ms)| send(&mut cluster, wallet, 0, in_ms));
    cluster.settle();
    assert!(cluster.fates[exact].receipt().is_some() && cluster.fates[late].refusal().is_some());
}

#[test]
fn one_that_waits_for_an_earlier_nonce_is_refused_at_its_deadline_and_leaves_its_nonce_free() {
    let mut cluster = Cluster::new(&[0], 1).mature();
    let [(hurried, deadline_ms), (patient, _)] =
        [(1, 700), (2, 60_000)].map(|(nonce, in_ms)| send(&mut cluster, 0, nonce, in_ms));
    cluster.run_for(ms(690));
    assert!(cluster.fates[hurried].end.is_none());
    cluster.run_for(ms(600));
    assert_eq!(cluster.fates[hurried].refusal(), Some(&Refusal::Expired { deadline_ms }));
    (0..2).for_each(|nonce| _ = send(&mut cluster, 0, nonce, 60_000));
    cluster.settle();
    assert!(cluster.fates[patient].receipt().is_some());
}

#[test]
fn one_that_is_parked_far_behind_a_gap_is_refused_at_its_deadline_and_its_neighbours_wait() {
    let mut cluster = Cluster::new(&[0], 1).mature();
    let [_, (before, _), (hurried, deadline_ms), (after, _)] =
        [(1, 60_000), (300, 60_000), (301, 700), (302, 60_000)]
            .map(|(nonce, in_ms)| send(&mut cluster, 0, nonce, in_ms));
    cluster.run_for(ms(690));
    assert!(cluster.fates[hurried].end.is_none());
    cluster.run_for(ms(600));
    assert_eq!(cluster.fates[hurried].refusal(), Some(&Refusal::Expired { deadline_ms }));
    (2..300).chain([301, 0]).for_each(|nonce| _ = send(&mut cluster, 0, nonce, 60_000));
    cluster.settle();
    assert!([before, after].iter().all(|id| cluster.fates[*id].receipt().is_some()));
}

#[test]
fn a_late_call_that_repeats_a_precompile_makes_no_long_lesson() {
    use alloy_primitives::hex;
    use forewarn_evm::{Checks, Machine};
    use forewarn_types::{BlockEnv, thread_cpu_time};

    // No path covers RIPEMD-160. Then it multiplies one point until its gas ends.
    let code = hex!(
        "5f5f5f5f 6003 5afa 6001600052 6002602052 5f19604052 5b 5f5f60605f 6007 5afa 50 601756"
    );
    let mut cluster = Cluster::new(&code, 1);
    cluster.wallets[0].set_deadline(1).gas_limit = 1 << 24;
    let (call, start) = (crate::cluster::call(&mut cluster.wallets[0]), thread_cpu_time());
    let (mut plain, env) = (Machine::new(&forewarn_ledger::testing::SPEC), BlockEnv::default());
    plain.execute(&mut cluster.plain, &env, &call.transaction, call.sender, Checks::All).unwrap();
    let middle = thread_cpu_time();
    cluster.rig.desk.has_real_cpu = true;
    cluster.submit(0, call);
    cluster.settle();
    let (plain, took) = (middle - start, thread_cpu_time() - middle);
    assert_eq!(cluster.rig.lessons.programs.totals().traces, 1);
    assert!(took < plain / 2, "{took:?} against {plain:?}");
}
