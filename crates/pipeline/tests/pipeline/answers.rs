//! Equal bytes pay once, and one call is told so.

use forewarn_gateway::SubmitError::{Duplicate, Unavailable, Undated};
use forewarn_gateway::{Checked, Gateway, Recalled};
use forewarn_protocol::ASK_INTERVAL;
use forewarn_types::NodeId;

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

#[test]
fn a_node_that_restarts_says_only_what_it_is_sure_of() {
    let mut cluster = Cluster::new(&[0], 1);
    let [old, last, new] = std::array::from_fn(|_| pay(&mut cluster.wallets[0]));
    for (payment, pause) in [(&old, 2100), (&last, 1100)] {
        cluster.submit(0, payment.clone());
        cluster.run_for(ms(pause));
    }
    // Node 2 has lost its note.
    let recalled = |number, settles| Recalled { number, settles, ..Recalled::default() };
    let note = vec![
        recalled(cluster.gateways[1].settled(cluster.now()), ms(0)),
        recalled(cluster.head(), cluster.now() + ms(1000)),
    ];
    for (node, recalled) in [(1, note), (2, Vec::new())] {
        cluster.gateways[node] =
            Gateway::new(node as NodeId, node as u64 + 100, cluster.head(), cluster.now());
        cluster.gateways[node].caught_up(recalled);
    }
    let answer = |cluster: &mut Cluster, node, payment: &Checked| {
        let id = cluster.submit(node, payment.clone());
        cluster.settle();
        cluster.fates[id].error().cloned()
    };
    assert_eq!(answer(&mut cluster, 1, &old), None);
    assert_eq!(answer(&mut cluster, 1, &last), Some(Undated));
    assert_eq!(answer(&mut cluster, 2, &old), Some(Undated));
    assert_eq!(answer(&mut cluster, 2, &new), None);
    assert_eq!(answer(&mut cluster, 1, &new), Some(Duplicate));
    cluster.run_for(ms(1000));
    assert_eq!(answer(&mut cluster, 1, &last), None);
    assert_eq!(answer(&mut cluster, 2, &last), Some(Undated));
    cluster.run_for(ms(1000));
    for (node, payment) in [(2, &last), (2, &old), (1, &new)] {
        assert_eq!(answer(&mut cluster, node, payment), None);
    }
}

#[test]
fn a_repeat_succeeds_once_an_equal_call_has_had_its_whole_time() {
    let mut cluster = Cluster::new(&[0], 1);
    let early = pay_at(3)(&mut cluster.wallets[0]);
    let first = cluster.submit(0, early.clone());
    cluster.fates[first].has_gone.set(true);
    for nonce in 0..2 {
        (0..160).for_each(|_| cluster.tick_by(ms(25)));
        cluster.send(0, pay_at(nonce));
    }
    let repeat = cluster.submit(1, early);
    (0..120).for_each(|_| cluster.tick_by(ms(25)));
    cluster.send(0, pay_at(2));
    cluster.settle();
    assert!(cluster.fates[repeat].receipt().is_some(), "{:?}", cluster.fates[repeat]);
}

/// A payment whose call at node 0 ends while its copy runs, and equal calls at `nodes`.
fn abandon(cluster: &mut Cluster, nodes: &[usize]) -> Checked {
    let payment = pay(&mut cluster.wallets[0]);
    [0].iter().chain(nodes).for_each(|node| _ = cluster.submit(*node, payment.clone()));
    cluster.tick();
    assert!(cluster.fates[0].end.is_none());
    cluster.fates[0].has_gone.set(true);
    payment
}

#[test]
fn a_repeat_succeeds_if_an_equal_call_ended_while_its_copy_ran() {
    for nodes in [&[1][..], &[1, 1, 2, 3]] {
        let mut cluster = Cluster::new(&[0], 1);
        abandon(&mut cluster, nodes);
        assert!(cluster.settle() < 30);
        assert_one_success(&cluster, 1 + nodes.len());
    }
}

/// Its replica reads in the block that it succeeds, even if its source has given it up.
#[test]
fn the_credit_of_a_replicas_call_goes_to_no_other_until_the_replica_releases_it() {
    for (has_gone, is_released) in [(false, false), (true, false), (true, true)] {
        let mut cluster = Cluster::new(&[0], 1);
        let payment = pay(&mut cluster.wallets[0]);
        cluster.submit_tagged((None, Some(77)), 0, payment.clone());
        cluster.tick();
        [0, 1, 2].into_iter().for_each(|node| _ = cluster.submit(node, payment.clone()));
        cluster.fates[0].has_gone.set(has_gone);
        if is_released {
            cluster.gateways[0].release(77);
        }
        cluster.settle();
        let others = cluster.fates[1..].iter().filter(|it| it.receipt().is_some()).count();
        assert_eq!((cluster.fates[0].receipt().is_some(), others), (!has_gone, is_released.into()));
    }
}

#[test]
fn of_repeats_after_a_commit_that_nobody_was_told_of_one_succeeds() {
    for nodes in [[0, 0, 1], [1, 2, 0], [1, 1, 2]] {
        for pause in [0, 300] {
            let mut cluster = Cluster::new(&[0], 1);
            let payment = abandon(&mut cluster, &[]);
            cluster.settle();
            for node in nodes {
                cluster.submit(node, payment.clone());
                cluster.run_for(ms(pause));
            }
            cluster.settle();
            assert_one_success(&cluster, 4);
        }
    }
}

#[test]
fn no_broken_link_lets_two_repeats_succeed_or_keeps_one_waiting() {
    for (ticks, node) in (0..14).flat_map(|ticks| (0..3).map(move |node| (ticks, node))) {
        let mut cluster = Cluster::new(&[0], 1);
        let payment = abandon(&mut cluster, &[1, 2]);
        cluster.run_for(ms(ticks));
        cluster.gateways[node].link_broke(LEADER);
        assert!(ms(cluster.settle() as u64) < ASK_INTERVAL + ms(150));
        (0..GATEWAYS).for_each(|node| _ = cluster.submit(node, payment.clone()));
        cluster.settle();
        assert_one_success(&cluster, cluster.fates.len());
    }
}

#[test]
fn a_gateway_that_lags_answers_for_a_credit_once_it_has_the_block() {
    for has_gone in [false, true] {
        let mut cluster = Cluster::new(&[0], 1);
        cluster.lagging = Some(0);
        abandon(&mut cluster, &[1]);
        cluster.fates[0].has_gone.set(has_gone);
        cluster.run_for(ms(200));
        assert!(cluster.fates.iter().all(|fate| fate.end.is_none()));
        cluster.lagging = None;
        assert!(cluster.settle() < 10);
        assert_one_success(&cluster, 2);
        assert_eq!(cluster.fates[1].receipt().is_some(), has_gone);
    }
}

#[test]
fn an_undated_repeat_succeeds_if_no_other_call_has() {
    let mut cluster = Cluster::new(&[0], 1);
    let payment = abandon(&mut cluster, &[]);
    cluster.settle();
    cluster.gateways[1] = Gateway::new(1, 100, cluster.head(), cluster.now());
    cluster.gateways[1].caught_up(Vec::new());
    let errors = [(); 2].map(|()| {
        let id = cluster.submit(1, payment.clone());
        cluster.settle();
        cluster.fates[id].error().cloned()
    });
    assert_eq!(errors, [None, Some(Undated)]);
}

#[test]
fn a_repeat_waits_for_a_credit_for_as_long_as_its_gateway_stalls() {
    let mut cluster = Cluster::new(&[0], 1);
    cluster.lagging = Some(0);
    abandon(&mut cluster, &[1, 2]);
    cluster.run_for(ms(3000));
    cluster.lagging = None;
    cluster.settle();
    assert_one_success(&cluster, 3);
}

#[test]
fn a_credit_goes_on_to_the_call_that_still_waits_whenever_the_others_end() {
    for (ticks, last) in (0..14).flat_map(|ticks| (1..5).map(move |last| (ticks, last))) {
        let mut cluster = Cluster::new(&[0], 1);
        abandon(&mut cluster, &[1, 2, 3, 1]);
        cluster.run_for(ms(ticks));
        (1..5).for_each(|call| cluster.fates[call].has_gone.set(call != last));
        cluster.settle();
        assert_one_success(&cluster, 5);
    }
}

#[test]
fn a_credit_that_came_too_late_for_its_call_is_there_for_the_next() {
    for (ticks, node) in (0..14).flat_map(|ticks| (0..3).map(move |node| (ticks, node))) {
        let mut cluster = Cluster::new(&[0], 1);
        let payment = abandon(&mut cluster, &[1]);
        cluster.run_for(ms(ticks));
        cluster.fates[1].has_gone.set(true);
        cluster.settle();
        cluster.submit(node, payment);
        cluster.settle();
        assert_one_success(&cluster, 3);
    }
}

#[test]
fn a_repeat_gets_the_credit_though_its_gateway_lost_the_leader_meanwhile() {
    let mut cluster = Cluster::new(&[0], 1);
    cluster.lagging = Some(1);
    abandon(&mut cluster, &[1]);
    cluster.run_for(ms(50));
    cluster.gateways[1].leader_lost();
    cluster.lagging = None;
    cluster.settle();
    assert!(cluster.fates[1].receipt().is_some());
}

/// Its copy has been applied, so no refusal is true, and the node has no block to give a receipt from.
#[test]
#[should_panic(expected = "known bug P17-calls-time-out-at-a-stalled-follower")]
fn a_call_that_a_gateway_takes_as_it_stops_learning_of_blocks_gets_a_verdict() {
    let mut cluster = Cluster::new(&[0], 1);
    cluster.lagging = Some(0);
    let payment = pay(&mut cluster.wallets[0]);
    let id = cluster.submit(0, payment);
    cluster.run_for(ms(10_000));
    assert!(cluster.head() > 0 && cluster.gateways[0].is_behind());
    assert!(cluster.fates[id].end.is_some(), "known bug P17-calls-time-out-at-a-stalled-follower");
}

#[test]
fn a_gateway_that_is_far_behind_turns_calls_away_at_once_until_it_has_caught_up() {
    let mut cluster = Cluster::new(&[0], 1000);
    let mut wallets = 0..;
    let mut pay_at = |cluster: &mut Cluster, node, count| {
        let ids = wallets.by_ref().take(count).map(|wallet| {
            let payment = pay(&mut cluster.wallets[wallet]);
            let id = cluster.submit(node, payment);
            cluster.run_for(ms(10));
            id
        });
        Vec::from_iter(ids)
    };
    cluster.lagging = Some(0);
    let mut taken = pay_at(&mut cluster, 0, 190);
    taken.extend(pay_at(&mut cluster, 1, 50));
    let refused = pay_at(&mut cluster, 0, 100);
    for fate in refused.iter().map(|id| &cluster.fates[*id]) {
        assert_eq!(fate.end, Some((ms(1), Err(Unavailable))));
        assert!(fate.hinted_at.is_none());
    }
    cluster.lagging = None;
    cluster.tick();
    // A cluster that stalls leaves no node behind.
    cluster.reads_per_tick = 0;
    taken.extend(pay_at(&mut cluster, 0, 300));
    cluster.reads_per_tick = usize::MAX;
    cluster.settle();
    assert!(taken.iter().all(|id| cluster.fates[*id].receipt().is_some()));
    assert_eq!(cluster.counters.get("forewarn_jobs_total", &["applied"]), taken.len() as u64);
}
