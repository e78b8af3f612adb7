//! A few senders that sign ahead, and share a fixed pool of HTTP connections.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use forewarn_gateway::{Batch, Checked};

use crate::cluster::{Cluster, GATEWAYS, Id, ms, pay};
use crate::holds::pay_at;

/// Payments a millisecond.
const CAPACITY: usize = 4;
const BATCH_MAX: usize = 16;

struct Relayers {
    senders: usize,
    connections: usize,
    signed: usize,
    unsent: VecDeque<Checked>,
    /// Each waits twice as long as at its last refusal, and then goes before the unsent ones.
    resends: BTreeMap<(Duration, Id), (Checked, u32)>,
    /// Each holds a connection until all its calls have ended.
    requests: Vec<Vec<(Id, Checked, u32)>>,
    sent: usize,
}

impl Relayers {
    fn new(senders: usize, connections: usize) -> Self {
        let (signed, unsent, resends, requests, sent) = Default::default();
        Self { senders, connections, signed, unsent, resends, requests, sent }
    }

    /// Returns the receipts a millisecond, as a part of the capacity.
    fn run(&mut self, cluster: &mut Cluster, rate: usize, ticks: usize) -> f64 {
        let before = cluster.included.len();
        (0..ticks).for_each(|_| self.tick(cluster, rate));
        (cluster.included.len() - before) as f64 / (ticks * CAPACITY) as f64
    }

    fn tick(&mut self, cluster: &mut Cluster, rate: usize) {
        for _ in 0..rate {
            // Runs of four, and the first senders are the busiest.
            let draw = (self.signed / 4 * 7919 % 1009) as f64 / 1009.0;
            let wallet = (draw * draw * self.senders as f64) as usize;
            self.unsent.push_back(pay(&mut cluster.wallets[wallet]));
            self.signed += 1;
        }
        let now = cluster.now();
        let has_ended = |calls: &mut Vec<(Id, _, _)>| {
            calls.iter().all(|(id, ..)| cluster.fates[*id].end.is_some())
        };
        for (id, payment, refusals) in self.requests.extract_if(.., has_ended).flatten() {
            if cluster.fates[id].receipt().is_none() {
                self.resends.insert((now + ms(20 << refusals.min(5)), id), (payment, refusals + 1));
            }
        }
        while self.requests.len() < self.connections {
            let due = self.resends.extract_if(..=(now, Id::MAX), |_, _| true).take(BATCH_MAX);
            let mut payments = Vec::from_iter(due.map(|it| it.1));
            if payments.is_empty() {
                let count = self.unsent.len().min(BATCH_MAX);
                payments.extend(self.unsent.drain(..count).map(|it| (it, 0)));
            }
            if payments.is_empty() {
                break;
            }
            let (batch, node) = (Batch::default(), self.sent % GATEWAYS);
            let send = |(payment, refusals): (Checked, u32)| {
                (cluster.submit_in(Some(batch.clone()), node, payment.clone()), payment, refusals)
            };
            self.requests.push(payments.into_iter().map(send).collect());
            self.sent += 1;
        }
        cluster.tick();
    }
}

fn start() -> Cluster {
    let mut cluster = Cluster::new(&[0], 64).mature();
    (cluster.commit_delay, cluster.distance) = (ms(15), ms(2));
    cluster.reads_per_tick = CAPACITY;
    cluster
}

#[test]
fn twice_the_capacity_through_a_fixed_pool_is_slowed_and_none_is_refused() {
    // These hold a third of a second's work, as 1,600 do at 80,000 a second, and five or six times that.
    let pools = [(4, 80, false), (16, 400, false), (4, 480, false), (16, 80, true)];
    for (senders, connections, checks_bind) in pools {
        let (mut cluster, mut relayers) = (start(), Relayers::new(senders, connections));
        if checks_bind {
            (cluster.reads_per_tick, cluster.checks_per_tick) = (usize::MAX, Some(CAPACITY as u32));
        }
        relayers.run(&mut cluster, CAPACITY / 2, 500);
        let carried = relayers.run(&mut cluster, 2 * CAPACITY, 6000);
        assert!(carried >= 0.9, "{carried} for {senders} senders on {connections} connections");
        cluster.settle_receipted();
    }
}

#[test]
fn a_full_pool_outlasts_a_stall() {
    let (mut cluster, mut relayers) = (start(), Relayers::new(16, 160));
    relayers.run(&mut cluster, 2 * CAPACITY, 2000);
    cluster.reads_per_tick = 0;
    relayers.run(&mut cluster, 2 * CAPACITY, 2000);
    // Its refusal would end the pacing of all.
    cluster.send(16, pay);
    cluster.run_for(ms(10));
    cluster.reads_per_tick = CAPACITY;
    let carried = relayers.run(&mut cluster, 2 * CAPACITY, 2000);
    assert!(carried >= 0.9, "{carried}");
    cluster.settle_receipted();
}

#[test]
fn a_run_whose_last_nonce_overtakes_the_rest_is_not_refused_beside_a_full_pool() {
    let (mut cluster, mut relayers) = (start(), Relayers::new(16, 160));
    relayers.run(&mut cluster, 2 * CAPACITY, 2000);
    // Another sender's refusals spend the credit.
    cluster.send(17, pay_at(1));
    for _ in 0..100 {
        cluster.send(17, pay_at(1 << 20));
        relayers.run(&mut cluster, 2 * CAPACITY, 20);
    }
    // And a stall lowers the limit.
    cluster.reads_per_tick = 0;
    let mut ids = vec![cluster.send(16, pay_at(0))];
    for nonces in [80..81, 1..80] {
        cluster.run_for(ms(500));
        ids.extend(nonces.map(|nonce| cluster.send(16, pay_at(nonce))));
    }
    cluster.reads_per_tick = CAPACITY;
    cluster.settle();
    assert!(ids.iter().all(|id| cluster.fates[*id].receipt().is_some()));
    let refused = cluster.fates.iter().filter(|fate| fate.receipt().is_none()).count();
    assert!(refused <= 101, "{refused} were refused, and only that other sender's may be");
}

#[test]
fn runs_that_waiting_does_not_slow_are_refused_and_their_arrears_do_not_return() {
    let mut cluster = start();
    // A refused payment is given up, and its sender's next takes its nonce.
    let (mut free, mut sent) = (vec![BTreeSet::from_iter(0..20_000); 8], Vec::new());
    let mut run = |cluster: &mut Cluster, rate, ticks| {
        let (first, receipts) = (cluster.fates.len(), cluster.included.len());
        for _ in 0..ticks {
            for (id, wallet, nonce) in
                sent.extract_if(.., |it: &mut (Id, usize, u64)| cluster.fates[it.0].end.is_some())
            {
                free[wallet].extend(cluster.fates[id].refusal().map(|_| nonce));
            }
            for _ in 0..rate {
                let wallet = cluster.fates.len() / 5 % 8;
                let nonce = free[wallet].pop_first().unwrap();
                sent.push((cluster.send(wallet, pay_at(nonce)), wallet, nonce));
            }
            cluster.tick();
        }
        (first..cluster.fates.len(), cluster.included.len() - receipts)
    };
    let (onset, _) = run(&mut cluster, 2 * CAPACITY, 6000);
    let (steady, receipts) = run(&mut cluster, 2 * CAPACITY, 4000);
    run(&mut cluster, CAPACITY / 2, 1000);
    let (after, _) = run(&mut cluster, CAPACITY / 2, 500);
    cluster.settle();
    assert!(receipts >= 4000 * CAPACITY * 9 / 10, "{receipts}");
    for (ids, limit) in [(onset, 3000), (steady, 500), (after.clone(), 100)] {
        let slowest = cluster.fates[ids].iter().filter_map(|fate| fate.receipt()).max();
        assert!(slowest <= Some(ms(limit)), "{slowest:?}, not {limit} ms");
    }
    assert!(cluster.fates[after].iter().all(|fate| fate.receipt().is_some()));
}

#[test]
fn relayers_whose_hints_take_long_get_the_whole_capacity() {
    for (senders, checks_bind) in [(64, false), (64, true), (8, false)] {
        let (mut cluster, mut relayers) = (start(), Relayers::new(senders, 200));
        // A run waits for its slowest hint, such as a long list's.
        cluster.hint_time = ms(90);
        if checks_bind {
            (cluster.reads_per_tick, cluster.checks_per_tick) =
                (2 * CAPACITY, Some(CAPACITY as u32));
            (cluster.hint_time, cluster.hint_life) = (ms(30), 330 * CAPACITY);
        }
        relayers.run(&mut cluster, CAPACITY / 2, 500);
        let carried = relayers.run(&mut cluster, 2 * CAPACITY, 6000);
        assert!(carried >= 0.9, "{carried} for {senders} senders");
        cluster.settle_receipted();
    }
}
