//! Transactions that take long, beside ordinary payments.

use alloy_primitives::{U256, hex};
use forewarn_protocol::cost::{Function, Tier};
use forewarn_types::Refusal;

use crate::cluster::{CONTRACT, Cluster, call, check, ms};
use crate::execution::burn;
use crate::overload::start_mature;

/// Each 25,000 gas takes a millisecond, and no rehearsal can know the block's number.
fn beside_payments(millis: u32, calls: usize, apart: u64) -> Vec<(Option<u128>, Option<Refusal>)> {
    let (mut cluster, mut crowd) =
        start_mature(&[&burn(25_000 * millis)[..], &hex!("43 33 55")].concat());
    (cluster.rig.desk.cpu_tick, cluster.rig.desk.rehearsal_time) = (ms(1), Some(ms(millis.into())));
    cluster.rig.desk.lull_max = Some(ms(5));
    let (mut slow, mut payments) = (Vec::new(), 0);
    for wallet in 0..calls {
        cluster.wallets[wallet].gas_limit = 1 << 24;
        slow.push(cluster.send(wallet, call));
        for _ in 0..apart / 10 {
            payments = crowd.run(&mut cluster, 1, 1).end;
            cluster.run_for(ms(9));
        }
    }
    cluster.settle();
    assert!(crowd.slowest(&cluster, 0..payments) <= ms(u64::from(millis.min(250)) + 50));
    let fates = slow.iter().map(|id| &cluster.fates[*id]);
    fates.map(|it| (it.receipt().map(|took| took.as_millis()), it.refusal().cloned())).collect()
}

#[test]
fn one_of_a_tenth_of_a_second_now_and_then_is_applied_soon() {
    let fates = beside_payments(100, 3, 30_000);
    assert!(fates.iter().all(|(took, _)| took.is_some_and(|took| took < 2000)), "{fates:?}");
}

#[test]
fn more_of_them_are_refused_for_load() {
    let fates = beside_payments(100, 20, 1000);
    let refused = fates.iter().filter(|(_, refusal)| *refusal == Some(Refusal::Overloaded));
    assert!(fates[0].0.is_some() && refused.count() >= 10, "{fates:?}");
}

#[test]
fn a_longer_one_is_told_that_traffic_keeps_it_out() {
    assert_eq!(beside_payments(600, 1, 10_000), [(None, Some(Refusal::TooLong))]);
}

#[test]
#[should_panic(expected = "known bug H14")]
fn a_longer_one_on_state_that_traffic_keeps_changing_is_applied_in_the_end() {
    // It counts up. Given any data, it then spends 400 ms on powers of the count.
    let count = hex!("5f54 6001 01 80 5f55 36 600d 57 00 5b");
    let powers = hex!("611770 5b 90 5f19 90 0a 90 6001 90 03 80 6011 57 50 33 55");
    let mut cluster = Cluster::new(&[&count[..], &powers].concat(), 2).mature();
    (cluster.rig.desk.cpu_tick, cluster.rig.desk.rehearsal_time) = (ms(1), Some(ms(400)));
    cluster.rig.desk.lull_max = Some(ms(5));
    let wallet = &mut cluster.wallets[0];
    wallet.gas_limit = 1 << 24;
    let raw = wallet.sign(CONTRACT.into(), U256::ZERO, &[1]);
    let long = check(wallet, raw);
    let is_applied = (0..3).any(|_| {
        let id = cluster.submit(0, long.clone());
        while cluster.fates[id].end.is_none() {
            cluster.send(1, call);
            cluster.run_for(ms(10));
        }
        cluster.fates[id].receipt().is_some()
    });
    if !is_applied {
        assert_eq!(cluster.fates[0].refusal(), Some(&Refusal::TooLong));
        cluster.rig.desk.lull_max = None;
        let id = cluster.submit(0, long);
        cluster.settle();
        assert!(cluster.fates[id].receipt().is_some(), "it is applied once the traffic ends");
    }
    assert!(is_applied, "known bug H14: it was refused three times");
}

#[test]
fn a_run_of_a_new_slow_function_does_not_keep_the_large_preparers_busy() {
    // It loops until 30,000 gas are left.
    let (mut cluster, _) = start_mature(&hex!("5b 617530 5a 11 5f 57"));
    (cluster.rig.desk.cpu_tick, cluster.rig.desk.rehearsal_time) = (ms(1), Some(ms(40)));
    (cluster.wallets[0].gas_limit, cluster.wallets[1].gas_limit) = (1_000_000, 200_000);
    (0..300).for_each(|_| _ = cluster.send(0, call));
    cluster.run_for(ms(1000));
    let large = cluster.send(1, call);
    cluster.settle();
    let took = cluster.fates[large].receipt();
    assert!(took.is_some_and(|took| took < ms(200)), "{took:?}");
}

#[test]
fn a_function_that_was_slow_is_cheap_again_though_it_cannot_be_rehearsed() {
    let (mut cluster, mut crowd) = start_mature(&hex!("43 33 55"));
    let function = Function::of(&call(&mut cluster.wallets[0]).transaction);
    (0..12).for_each(|_| cluster.rig.lessons.costs.learn(function, Tier::Slow.cost_min()));
    let first = cluster.send(1, call);
    crowd.run(&mut cluster, 1, 50);
    assert!(cluster.fates[first].receipt().is_some());
    assert_eq!(cluster.rig.lessons.costs.guess(function).tier(), Tier::Ordinary);
    (2..500).for_each(|wallet| _ = cluster.send(wallet, call));
    cluster.settle_receipted();
}

#[test]
fn a_checker_is_told_the_keys_of_a_long_walk_that_only_the_leader_has_cached() {
    use forewarn_types::Value;

    use crate::cluster::slot;

    // Follows slots from the first, until one is empty.
    let walk = hex!("62100001 5b 54 80 600457 00");
    for (length, is_told) in [(10, false), (200, true), (1000, true)] {
        let links = (1..length).map(|it| 0x100000 + it);
        let list = links.clone().map(|it| (slot(it), Value::slot(U256::from(it + 1))));
        let mut cluster = Cluster::with_state(&walk, 1, list);
        cluster.wallets[0].gas_limit = 1 << 24;
        cluster.send(0, call);
        cluster.settle_receipted();
        let told = &cluster.rig.desk.foretold;
        assert_eq!(!told.is_empty(), is_told);
        assert!(links.skip(64).all(|it| told.contains(&slot(it))), "{length}");
    }
}

#[test]
#[should_panic(expected = "known bug X9-checker-reads-one-key-at-a-time")]
fn a_checker_is_told_the_keys_of_many_short_walks_that_only_the_leader_has_cached() {
    use forewarn_types::Value;

    use crate::cluster::slot;

    const CALLS: u64 = 20;
    // Follows slots from the one that its data names, until one is empty.
    let walk = hex!("5f35 5b 54 80 600257 00");
    let links = |call: u64| (1..50).map(move |it| 0x100000 * call + it);
    let lists = (1..=CALLS).flat_map(links).map(|it| (slot(it), Value::slot(U256::from(it + 1))));
    let mut cluster = Cluster::with_state(&walk, 1, lists);
    for call in 1..=CALLS {
        cluster.send(0, |wallet| {
            let first = U256::from(0x100000 * call + 1).to_be_bytes::<32>();
            let raw = wallet.sign(CONTRACT.into(), U256::ZERO, &first);
            check(wallet, raw)
        });
    }
    cluster.settle_receipted();
    let is_told = !cluster.rig.desk.foretold.is_empty();
    assert!(is_told, "known bug X9-checker-reads-one-key-at-a-time");
}
