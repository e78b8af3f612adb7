//! Mixed traffic near the capacity and past it, from clients that treat refusals as the benchmark's do.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use forewarn_gateway::Batch;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, Fate, GATEWAYS, Id, ms};
use crate::holds::pay_at;

/// Payments a millisecond.
const CAPACITY: usize = 10;
/// The wallets that send runs, those that send steadily, and the crowd.
const KINDS: [Range<usize>; 3] = [0..18, 18..54, 54..8000];

#[derive(Clone, Copy, Debug)]
enum Limit {
    Leader,
    Checks,
}

#[derive(Clone, Copy)]
struct Payment {
    wallet: usize,
    nonce: u64,
    refusals: u32,
}

/// A refusal frees its nonce for the next payment. If later nonces wait and none comes, it is sent again.
#[derive(Clone, Default)]
struct Nonces {
    next: u64,
    gaps: BTreeSet<u64>,
}

struct Traffic {
    cluster: Cluster,
    random: SmallRng,
    nonces: Vec<Nonces>,
    /// Each with the payments that are left of it.
    runs: Vec<(usize, usize)>,
    requests: Vec<Vec<(Id, Payment)>>,
    resends: BTreeMap<(Duration, Id), Payment>,
    /// By submission.
    wallets: Vec<usize>,
}

impl Traffic {
    fn new(limit: Limit) -> Self {
        let mut cluster = Cluster::new(&[0], KINDS[2].end);
        (cluster.commit_delay, cluster.distance) = (ms(12), ms(2));
        (cluster.hint_time, cluster.hint_life) = (ms(5), 330 * CAPACITY);
        match limit {
            Limit::Leader => cluster.reads_per_tick = CAPACITY,
            Limit::Checks => {
                (cluster.reads_per_tick, cluster.checks_per_tick) =
                    (2 * CAPACITY, Some(CAPACITY as u32))
            }
        }
        let (runs, requests, resends, wallets) = Default::default();
        let (random, nonces) = (SmallRng::seed_from_u64(1), vec![Nonces::default(); KINDS[2].end]);
        Self { cluster, random, nonces, runs, requests, resends, wallets }
    }

    fn mature(limit: Limit) -> Self {
        let new = Self::new(limit);
        let mut traffic = Self { cluster: new.cluster.mature(), ..new };
        traffic.offer(mix(0.7), 1000);
        traffic
    }

    /// `loads` are parts of the capacity: of each of the [`KINDS`], and of one flooder.
    /// Returns the submissions, and the receipts as a part of the capacity.
    fn offer(&mut self, loads: [f64; 4], ticks: usize) -> (Range<Id>, f64) {
        let (first, receipts) = (self.cluster.fates.len(), self.cluster.included.len());
        (0..ticks).for_each(|_| self.tick(loads.map(|it| it * CAPACITY as f64)));
        let receipts = self.cluster.included.len() - receipts;
        (first..self.cluster.fates.len(), receipts as f64 / (ticks * CAPACITY) as f64)
    }

    /// About `mean` senders, of which the first are the busiest.
    fn draw(&mut self, Range { start, end }: Range<usize>, mean: f64) -> Vec<usize> {
        let count = (mean + self.random.random::<f64>()) as usize;
        let mut place = || ((end - start) as f64 * self.random.random::<f64>().powi(2)) as usize;
        (0..count).map(|_| start + place()).collect()
    }

    fn tick(&mut self, [runs, steady, crowd, flood]: [f64; 4]) {
        self.take_answers();
        for wallet in self.draw(KINDS[0].clone(), runs / 100.0) {
            self.runs.push((wallet, 4 * self.random.random_range(1..50)));
        }
        let running = self.runs.iter().flat_map(|(wallet, _)| [*wallet; 4]).collect();
        self.runs.retain_mut(|(_, left)| (*left -= 4, *left > 0).1);
        let due = self.resends.extract_if(..(self.cluster.now(), 0), |_, _| true).map(|it| it.1);
        let due = Vec::from_iter(due.filter(|it| self.nonces[it.wallet].gaps.remove(&it.nonce)));
        self.send(&due);
        let (steady, crowd) =
            (self.draw(KINDS[1].clone(), steady), self.draw(KINDS[2].clone(), crowd));
        for wallets in [running, steady, crowd, self.draw(0..1, flood)] {
            let payments = wallets.into_iter().map(|wallet| {
                let Nonces { next, gaps } = &mut self.nonces[wallet];
                let nonce = gaps.pop_first().unwrap_or_else(|| std::mem::replace(next, *next + 1));
                Payment { wallet, nonce, refusals: 0 }
            });
            let payments = Vec::from_iter(payments);
            self.send(&payments);
        }
        self.cluster.tick();
    }

    fn send(&mut self, payments: &[Payment]) {
        for request in payments.chunks(16) {
            let (batch, node) = (Batch::default(), self.random.random_range(0..GATEWAYS));
            let send = |it: &Payment| {
                let checked = pay_at(it.nonce)(&mut self.cluster.wallets[it.wallet]);
                self.wallets.push(it.wallet);
                (self.cluster.submit_in(Some(batch.clone()), node, checked), *it)
            };
            self.requests.push(request.iter().map(send).collect());
        }
    }

    fn take_answers(&mut self) {
        let (fates, now) = (&self.cluster.fates, self.cluster.now());
        let has_ended = |calls: &mut Vec<(Id, _)>| calls.iter().all(|it| fates[it.0].end.is_some());
        let calls = self.requests.extract_if(.., has_ended).flatten();
        for (id, payment) in calls.filter(|it| fates[it.0].receipt().is_none()) {
            let Nonces { next, gaps } = &mut self.nonces[payment.wallet];
            gaps.insert(payment.nonce);
            while gaps.remove(&next.wrapping_sub(1)) {
                *next -= 1;
            }
            let again = Payment { refusals: payment.refusals + 1, ..payment };
            self.resends.insert((now + ms(20 << payment.refusals.min(5)), id), again);
        }
    }

    fn count(&self, ids: Range<Id>, is: impl Fn(&Fate) -> bool) -> usize {
        self.cluster.fates[ids].iter().filter(|it| is(it)).count()
    }

    fn refused(&self, ids: Range<Id>) -> usize {
        self.count(ids, |it| it.error().is_some())
    }

    /// The hints that were made for a refusal, for each receipt.
    fn wasted_hints(&self, ids: Range<Id>) -> f64 {
        let wasted = self.count(ids.clone(), |it| it.error().is_some() && it.hinted_at.is_some());
        wasted as f64 / self.count(ids, |it| it.receipt().is_some()) as f64
    }

    /// Of the crowd's payments. A refused one is infinitely late.
    fn p99(&self, ids: Range<Id>) -> Duration {
        let crowds = ids.filter(|id| KINDS[2].contains(&self.wallets[*id]));
        let ended = crowds.map(|id| &self.cluster.fates[id]).filter(|it| it.end.is_some());
        let mut times = Vec::from_iter(ended.map(|it| it.receipt().unwrap_or(Duration::MAX)));
        times.sort_unstable();
        times[times.len() * 99 / 100]
    }
}

fn mix(load: f64) -> [f64; 4] {
    [0.2, 0.1, 0.7, 0.0].map(|part| part * load)
}

fn levels_off(limit: Limit, load: f64) {
    let mut traffic = Traffic::mature(limit);
    let (overload, carried) = traffic.offer(mix(load), 6000);
    traffic.offer(mix(0.85), 1000);
    let (after, _) = traffic.offer(mix(0.85), 1000);
    traffic.offer(mix(0.0), 500);
    assert!(carried >= 0.95 && traffic.refused(overload.clone()) > 0, "{carried}");
    let wasted = traffic.wasted_hints(overload);
    assert!(wasted <= 0.01, "{wasted}");
    assert_eq!(traffic.refused(after), 0);
}

#[test]
fn a_tenth_too_much_for_the_checks_levels_off_and_refusals_end_with_it() {
    levels_off(Limit::Checks, 1.1);
}

#[test]
fn so_does_twice_too_much() {
    levels_off(Limit::Checks, 2.0);
}

#[test]
fn and_twice_too_much_for_the_leader() {
    levels_off(Limit::Leader, 2.0);
}

#[test]
fn a_flood_that_would_fill_the_checks_delays_nobody_else() {
    let (mut traffic, loads) = (Traffic::mature(Limit::Checks), [0.0, 0.0, 0.75, 3.0]);
    let (onset, _) = traffic.offer(loads, 1500);
    let (steady, carried) = traffic.offer(loads, 3000);
    assert!(carried >= 0.9, "{carried}");
    let p99 = [onset, steady].map(|ids| traffic.p99(ids));
    assert!(p99[0] <= ms(300) && p99[1] <= ms(100), "{p99:?}");
}

#[test]
fn a_failover_near_the_capacity_refuses_none() {
    for (limit, load) in [(Limit::Leader, 0.95), (Limit::Checks, 0.85)] {
        let mut traffic = Traffic::new(limit);
        // What came in a pause of 0.9 s.
        traffic.offer(mix(90.0 * load), 10);
        let (last, _) = traffic.offer(mix(load), 8000);
        assert_eq!(traffic.refused(0..last.end), 0, "{limit:?}");
    }
}

#[test]
fn an_overload_takes_few_payments_that_their_follower_cannot_hint() {
    let mut traffic = Traffic::mature(Limit::Leader);
    // It could hint two fifths of an even share, which would leave 15% of all without.
    traffic.cluster.slow_hinter = Some(ms(1));
    let late = |it: &Traffic| it.cluster.counters.get("forewarn_hints_late_total", &[]) as f64;
    traffic.offer(mix(2.0), 2000);
    let before = late(&traffic);
    let (_, carried) = traffic.offer(mix(2.0), 3000);
    let unhinted = (late(&traffic) - before) / (3000 * CAPACITY) as f64;
    assert!(carried >= 0.95 && unhinted <= 0.1, "{carried}, {unhinted}");
}
