//! What gateways turn away before they know a call's sender.

use std::collections::BTreeMap;

use alloy_primitives::U256;
use forewarn_gateway::{Batch, Checked};
use forewarn_ledger::testing::Wallet;

use crate::cluster::{CONTRACT, Cluster, GATEWAYS, Id, check, ms, pay};
use crate::overload::{CAPACITY, Crowd, start_mature};

const FLOODER: u64 = 1;
const HONEST: u64 = 2;

/// Offers ten times the capacity in batches of `size`, with `beside` in each tick. Returns the flood's calls.
fn flood(
    (cluster, crowd): (&mut Cluster, &mut Crowd),
    (size, ticks): (usize, u64),
    mut beside: impl FnMut(&mut Cluster, u64),
) -> Vec<Id> {
    let mut ids = Vec::new();
    for tick in 0..ticks {
        (0..10 * CAPACITY / size).for_each(|_| ids.extend(crowd.offer(cluster, FLOODER, size)));
        beside(cluster, tick);
        cluster.tick();
    }
    ids
}

/// Once the leader's credit is spent.
fn flooded(size: usize) -> (Cluster, Crowd) {
    let (mut cluster, mut crowd) = start_mature(&[0]);
    crowd.run(&mut cluster, CAPACITY - 1, 500);
    crowd.run(&mut cluster, 2 * CAPACITY, 2500);
    flood((&mut cluster, &mut crowd), (size, 500), |_, _| {});
    (cluster, crowd)
}

fn call(wallet: &mut Wallet) -> Checked {
    let raw = wallet.sign(CONTRACT.into(), U256::ZERO, &[1, 2, 3, 4]);
    check(wallet, raw)
}

fn receipts(cluster: &Cluster, ids: &[Id]) -> usize {
    ids.iter().filter(|id| cluster.fates[**id].receipt().is_some()).count()
}

#[test]
fn ten_times_the_capacity_costs_few_more_recoveries_than_receipts_and_ends_with_its_cause() {
    for size in [1, 40] {
        let (mut cluster, mut crowd) = flooded(size);
        let judged =
            |it: &Cluster| it.counters.get("forewarn_overloads_total", &["backlog"]) as usize;
        let before = (cluster.included.len(), cluster.recoveries, judged(&cluster));
        let ids = flood((&mut cluster, &mut crowd), (size, 1000), |_, _| {});
        let receipts = cluster.included.len() - before.0;
        assert!(receipts >= 1000 * CAPACITY * 95 / 100, "{receipts}");
        assert!(cluster.recoveries - before.1 <= receipts * 3 / 2);
        assert!(judged(&cluster) - before.2 <= receipts / 2);

        cluster.run_for(ms(200));
        let after = Vec::from_iter((0..300).flat_map(|_| {
            cluster.tick();
            crowd.offer(&mut cluster, FLOODER, CAPACITY - 1)
        }));
        cluster.settle();
        assert_eq!(self::receipts(&cluster, &after), after.len());
        for fate in ids.iter().map(|id| &cluster.fates[*id]) {
            let limit = ms(if fate.is_shed() { 10 } else { 200 });
            assert!(fate.end.as_ref().is_some_and(|(took, _)| *took <= limit), "{fate:?}");
        }
    }
}

#[test]
fn another_client_and_another_function_are_not_rationed_for_a_flood() {
    let (mut cluster, mut crowd) = flooded(1);
    let (mut payments, mut calls) = (Vec::new(), Vec::new());
    let own = flood((&mut cluster, &mut crowd), (1, 2000), |cluster, tick| {
        let (wallet, node) = (tick as usize, tick as usize / 8 % GATEWAYS);
        let (ids, client, checked) = match tick % 8 {
            0 => (&mut payments, HONEST, pay(&mut cluster.wallets[wallet])),
            4 => (&mut calls, FLOODER, call(&mut cluster.wallets[wallet])),
            _ => return,
        };
        ids.push(cluster.offer((client, None), node, checked));
    });
    cluster.settle();
    let shares = [own, payments, calls].map(|ids| 100 * receipts(&cluster, &ids) / ids.len());
    assert!(matches!(shares, [..=10, 60..=100, 60..=100]), "{shares:?}");
}

/// Sends each refused nonce again after 100 ms, to another gateway, and keeps 10,000 undecided.
#[derive(Default)]
struct Bank {
    undecided: BTreeMap<u64, (Id, Checked)>,
    sent: usize,
}

impl Bank {
    fn tick(&mut self, cluster: &mut Cluster) {
        let mut offer = |cluster: &mut Cluster, checked| {
            self.sent += 1;
            cluster.offer((FLOODER, None), self.sent % GATEWAYS, checked)
        };
        self.undecided.retain(|_, (id, checked)| {
            let fate = &cluster.fates[*id];
            if fate.error().is_some() && cluster.now() >= fate.sent_at + ms(100) {
                *id = offer(cluster, checked.clone());
            }
            cluster.fates[*id].receipt().is_none()
        });
        for _ in self.undecided.len()..10_000.min(self.undecided.len() + 10 * CAPACITY) {
            let checked = pay(&mut cluster.wallets[0]);
            self.undecided
                .insert(checked.transaction.nonce(), (offer(cluster, checked.clone()), checked));
        }
    }
}

#[test]
fn a_busy_senders_refusals_ration_nobody_and_its_resends_are_not_recovered_again() {
    let (mut cluster, mut crowd) = start_mature(&[0]);
    let (mut bank, mut singles) = (Bank::default(), Vec::new());
    for _ in 0..2000 {
        bank.tick(&mut cluster);
        singles.extend(crowd.offer(&mut cluster, FLOODER, 1));
        cluster.tick();
    }
    cluster.run_for(ms(300));
    let overloads = |cause| cluster.counters.get("forewarn_overloads_total", &[cause]) as usize;
    assert!(overloads("backlog") > 10_000, "{}", overloads("backlog"));
    assert_eq!(overloads("foreseen") + overloads("unchecked"), 0);
    assert_eq!(receipts(&cluster, &singles), singles.len());
    let signed = cluster.wallets[0].nonce as usize;
    assert!(bank.sent > GATEWAYS * signed, "{} of {signed}", bank.sent);
    assert!(cluster.recoveries <= GATEWAYS * signed + singles.len());
}

#[test]
fn a_gateway_that_cannot_check_all_lets_a_burst_wait_and_then_refuses_its_busiest_client_quickly() {
    let (mut cluster, mut crowd) = start_mature(&[0]);
    (cluster.recoveries_per_tick, cluster.reads_per_tick) = (1, usize::MAX);
    crowd.offer(&mut cluster, FLOODER, 1500);
    cluster.settle_receipted();

    let (mut own, mut others) = (Vec::new(), Vec::new());
    for tick in 0..4000 {
        let bulk = [(); 3].map(|()| pay(&mut cluster.wallets[0]));
        own.extend(bulk.map(|checked| cluster.offer((FLOODER, None), 0, checked)));
        if tick % 4 == 0 {
            let checked = pay(&mut cluster.wallets[1 + tick / 4]);
            others.push(cluster.offer((HONEST, None), 0, checked));
        }
        cluster.tick();
    }
    cluster.run_for(ms(100));
    assert!(others.iter().all(|id| cluster.fates[*id].receipt().is_some_and(|it| it < ms(20))));
    let last = own[own.len() - 300..].iter().map(|id| &cluster.fates[*id]);
    let quick = last.filter(|it| it.is_shed() && it.end.as_ref().unwrap().0 < ms(40)).count();
    assert!(quick >= 200, "{quick}");
}

#[test]
fn a_gateway_that_is_short_of_time_checks_a_senders_lowest_nonce_first() {
    let (mut cluster, _) = start_mature(&[0]);
    (0..300).for_each(|_| _ = cluster.send(0, pay));
    cluster.settle_receipted();
    cluster.recoveries_per_tick = 1;
    let run = [(); 100].map(|()| pay(&mut cluster.wallets[0]));
    let ids = Vec::from_iter(run.into_iter().rev().map(|it| cluster.offer((HONEST, None), 0, it)));
    cluster.run_for(ms(30));
    assert!(receipts(&cluster, &ids[80..]) == 20 && receipts(&cluster, &ids[..60]) == 0);
}

#[test]
fn late_hints_hold_new_calls_back_only_while_the_leader_has_a_queue() {
    let (mut cluster, mut crowd) = start_mature(&[0]);
    cluster.hints_wait = ms(20);
    crowd.offer(&mut cluster, HONEST, 20);
    assert!(cluster.settle_receipted() < 20);

    crowd.run(&mut cluster, 2 * CAPACITY, 2500);
    let (before, checked) = (cluster.recoveries, pay(&mut cluster.wallets[0]));
    // The last gateway's calls are the ones that the leader refuses.
    let held = cluster.offer((HONEST, None), GATEWAYS - 1, checked);
    crowd.run(&mut cluster, 2 * CAPACITY, 10);
    assert_eq!(cluster.recoveries, before);
    crowd.run(&mut cluster, 2 * CAPACITY, 30);
    assert!(cluster.fates[held].is_shed());
}

#[test]
fn a_batchs_refusal_at_the_door_does_not_wait_for_a_call_at_a_gap() {
    let (mut cluster, mut crowd) = flooded(1);
    let waits = Vec::from_iter((0..100).map(|wallet| {
        let batch = Batch::default();
        let early = [(); 2].map(|()| call(&mut cluster.wallets[wallet]))[1].clone();
        let waiting = cluster.offer((FLOODER, Some(batch.clone())), 0, early);
        flood((&mut cluster, &mut crowd), (1, 1), |_, _| {});
        let checked = pay(&mut cluster.wallets[1000 + wallet]);
        (waiting, cluster.offer((FLOODER, Some(batch)), 0, checked))
    }));
    cluster.run_for(ms(800));
    let is_turned_away = |id: Id| cluster.fates[id].end.as_ref().is_some_and(|it| it.0 <= ms(1));
    let waits = Vec::from_iter(waits.into_iter().filter(|(_, other)| is_turned_away(*other)));
    assert!(waits.len() > 50, "{}", waits.len());
    assert!(waits.iter().all(|(waiting, _)| cluster.fates[*waiting].is_shed()));
}

#[test]
fn nor_does_a_rationed_batchs_receipt() {
    let (mut cluster, mut crowd) = flooded(1);
    let pairs = Vec::from_iter((0..200).map(|wallet| {
        flood((&mut cluster, &mut crowd), (1, 1), |_, _| {});
        cluster.tick();
        let [_, early] = [(); 2].map(|()| pay(&mut cluster.wallets[wallet]));
        let (batch, other) = (Batch::default(), pay(&mut cluster.wallets[1000 + wallet]));
        [other, early].map(|it| cluster.offer((FLOODER, Some(batch.clone())), 0, it))
    }));
    cluster.run_for(ms(800));
    let served = Vec::from_iter(pairs.iter().filter(|it| cluster.fates[it[0]].receipt().is_some()));
    assert!(served.len() > 20, "{}", served.len());
    assert!(served.iter().all(|[_, early]| cluster.fates[*early].is_shed()));
}
