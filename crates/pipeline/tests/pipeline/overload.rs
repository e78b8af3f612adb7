//! The overload rule. The leader's limit here is its disk, of which each payment needs one read.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use alloy_primitives::U256;
use forewarn_gateway::{Batch, Checked};
use forewarn_protocol::{Forward, Hinting, Round, Upward};

use crate::allowances::forward;
use crate::cluster::{
    CONTRACT, Cluster, Fate, GATEWAYS, Id, LEADER, ORDINARY_GAS, call, check, ms, pay,
};
use crate::execution::burn;
use crate::holds::pay_at;

/// Payments a millisecond.
pub const CAPACITY: usize = 4;
/// The wallets below this are for the tests' own use.
const CROWD_FIRST: usize = 4000;
const WALLETS: usize = 8000;

/// Senders with one payment at a time. A refused one is its sender's next.
pub struct Crowd {
    idle: VecDeque<Checked>,
    busy: VecDeque<(Id, Checked)>,
    wallets: std::collections::HashMap<alloy_primitives::Address, usize>,
    ids: Vec<Id>,
}

fn start(code: &[u8]) -> (Cluster, Crowd) {
    let mut cluster = Cluster::new(code, WALLETS);
    cluster.reads_per_tick = CAPACITY;
    let crowd = Crowd {
        idle: cluster.wallets[CROWD_FIRST..].iter_mut().map(pay).collect(),
        busy: VecDeque::new(),
        wallets: cluster.wallets.iter().map(|wallet| wallet.address).zip(0..).collect(),
        ids: Vec::new(),
    };
    (cluster, crowd)
}

pub fn start_mature(code: &[u8]) -> (Cluster, Crowd) {
    let (cluster, crowd) = start(code);
    (cluster.mature(), crowd)
}

impl Crowd {
    /// Sends `rate` payments in each of `ticks`, and returns their places in `ids`.
    pub fn run(&mut self, cluster: &mut Cluster, rate: usize, ticks: u64) -> Range<usize> {
        let first = self.ids.len();
        for _ in 0..ticks {
            for _ in 0..rate {
                let payment = self.next(cluster);
                let id = cluster.submit(self.ids.len() % GATEWAYS, payment.clone());
                self.ids.push(id);
                self.busy.push_back((id, payment));
            }
            cluster.tick();
        }
        first..self.ids.len()
    }

    /// Offers a client's next `count` to the doors, in a batch if they are several.
    pub fn offer(&mut self, cluster: &mut Cluster, client: u64, count: usize) -> Vec<Id> {
        let (batch, node) = ((count > 1).then(Batch::default), self.ids.len() / count % GATEWAYS);
        let offer = |_| {
            let payment = self.next(cluster);
            let id = cluster.offer((client, batch.clone()), node, payment.clone());
            self.ids.push(id);
            self.busy.push_back((id, payment));
            id
        };
        (0..count).map(offer).collect()
    }

    fn next(&mut self, cluster: &mut Cluster) -> Checked {
        if self.idle.is_empty() {
            self.busy.retain(|(id, payment)| {
                let fate = &cluster.fates[*id];
                match fate.receipt() {
                    Some(_) => self
                        .idle
                        .push_back(pay(&mut cluster.wallets[self.wallets[&payment.sender]])),
                    None => self.idle.extend(fate.end.is_some().then(|| payment.clone())),
                }
                fate.end.is_none()
            });
        }
        self.idle.pop_front().expect("the crowd is larger than the backlog")
    }

    fn fates<'a>(&self, cluster: &'a Cluster, places: Range<usize>) -> Vec<&'a Fate> {
        self.ids[places].iter().map(|id| &cluster.fates[*id]).collect()
    }

    pub fn refused(&self, cluster: &Cluster) -> usize {
        self.ids.iter().filter(|id| cluster.fates[**id].is_shed()).count()
    }

    /// Requires a receipt for each of these, and returns the longest wait.
    #[track_caller]
    pub fn slowest(&self, cluster: &Cluster, places: Range<usize>) -> Duration {
        let fates = self.fates(cluster, places);
        let refused = fates.iter().filter(|fate| fate.receipt().is_none()).count();
        assert_eq!(refused, 0, "refused, of {}", fates.len());
        fates.iter().filter_map(|fate| fate.receipt()).max().unwrap()
    }
}

#[test]
fn twice_the_capacity_is_halved_before_any_work_and_service_is_back_within_a_second() {
    let (mut cluster, mut crowd) = start_mature(&[0]);
    // Long enough for the leader to know what it can do.
    crowd.run(&mut cluster, CAPACITY - 1, 500);
    let onset = crowd.run(&mut cluster, 2 * CAPACITY, 2000);
    let before = cluster.included.len();
    let steady = crowd.run(&mut cluster, 2 * CAPACITY, 2000);
    assert!(cluster.included.len() - before >= 2000 * CAPACITY * 9 / 10);
    assert!(before >= (500 * (CAPACITY - 1) + 2000 * CAPACITY) * 9 / 10);
    crowd.run(&mut cluster, CAPACITY / 2, 1000);
    let after = crowd.run(&mut cluster, CAPACITY / 2, 500);
    cluster.settle();

    let all = crowd.fates(&cluster, onset.start..steady.end);
    let shed: Vec<_> = all.iter().filter(|fate| fate.is_shed()).collect();
    assert!(shed.len() > all.len() / 3);
    assert!(shed.iter().all(|fate| fate.end.as_ref().unwrap().0 <= ms(10)));
    assert!(shed.iter().filter(|fate| fate.hinted_at.is_some()).count() <= shed.len() / 100);
    assert_eq!(cluster.reads, cluster.included.len(), "nothing was read for a refused one");
    let slowest = crowd.fates(&cluster, steady).iter().filter_map(|fate| fate.receipt()).max();
    assert!(slowest <= Some(ms(130)), "{slowest:?}");
    assert!(crowd.slowest(&cluster, after) <= ms(15));
}

#[test]
fn distant_or_slow_followers_keep_an_overloaded_leader_busy() {
    for distance in [ms(60), ms(120)] {
        let (mut cluster, mut crowd) = start_mature(&[0]);
        (cluster.distance, cluster.reads_per_tick) = (distance, 2);
        crowd.run(&mut cluster, 1, 500);
        crowd.run(&mut cluster, 4, 4000);
        let before = cluster.included.len();
        crowd.run(&mut cluster, 4, 2000);
        let receipts = cluster.included.len() - before;
        assert!(receipts >= 2 * 2000 * 9 / 10, "{receipts} at {distance:?}");
        crowd.run(&mut cluster, 1, 1000);
        let after = crowd.run(&mut cluster, 1, 500);
        cluster.settle();
        assert!(crowd.slowest(&cluster, after) <= 2 * distance + ms(15));
    }
}

#[test]
fn a_hiccup_or_a_sudden_batch_refuses_nothing() {
    let (mut cluster, mut crowd) = start_mature(&[0]);
    crowd.run(&mut cluster, CAPACITY / 2, 500);
    cluster.reads_per_tick = 0;
    crowd.run(&mut cluster, CAPACITY / 2, 100);
    cluster.reads_per_tick = CAPACITY;
    crowd.run(&mut cluster, CAPACITY / 2, 1000);
    crowd.run(&mut cluster, 100 * CAPACITY, 1);
    crowd.run(&mut cluster, 1, 500);
    cluster.settle_receipted();
}

#[test]
fn a_pause_under_light_load_refuses_nothing() {
    let (mut cluster, mut crowd) = start_mature(&[0]);
    for reads_per_tick in [CAPACITY, 0, CAPACITY] {
        cluster.reads_per_tick = reads_per_tick;
        for _ in 0..20 {
            crowd.run(&mut cluster, 1, 1);
            cluster.run_for(ms(49));
        }
    }
    cluster.settle_receipted();
}

#[test]
fn gateways_hear_how_long_a_backlog_leaves_them_for_hints() {
    let (mut cluster, mut crowd) = start_mature(&[0]);
    let line_ms = |cluster: &Cluster| cluster.gateways.each_ref().map(|it| it.wishes().line_ms);
    crowd.run(&mut cluster, CAPACITY / 2, 500);
    assert_eq!(line_ms(&cluster), [0; GATEWAYS]);
    // A quarter of a second's work.
    crowd.run(&mut cluster, 250 * CAPACITY, 1);
    cluster.run_for(ms(50));
    let heard = line_ms(&cluster);
    assert!(heard.iter().all(|it| (64..=200).contains(it)), "{heard:?}");
    cluster.settle_receipted();
    assert_eq!(line_ms(&cluster), [0; GATEWAYS]);
}

#[test]
fn the_backlog_of_a_failover_may_drain_slowly() {
    let (mut cluster, mut crowd) = start(&[0]);
    crowd.run(&mut cluster, 400 * CAPACITY, 1);
    crowd.run(&mut cluster, CAPACITY - 1, 2000);
    assert!(cluster.settle_receipted() < 20);
}

#[test]
fn rounds_that_come_again_to_a_standing_queue_bring_no_leniency_and_no_standstill() {
    let (mut cluster, mut crowd) = start_mature(&[0]);
    crowd.run(&mut cluster, 2 * CAPACITY, 2000);
    let (before, first) = (cluster.included.len(), crowd.ids.len());
    for turn in 0..8 {
        cluster.gateways[turn % GATEWAYS].link_broke(LEADER);
        crowd.run(&mut cluster, 2 * CAPACITY, 250);
    }
    assert!(cluster.included.len() - before >= 2000 * CAPACITY * 8 / 10);
    assert!(cluster.settle() < 300);
    let fates = crowd.fates(&cluster, first..crowd.ids.len());
    assert!(fates.iter().filter(|fate| fate.is_shed()).count() > fates.len() / 3);
}

#[test]
fn the_busiest_sender_is_shed_and_the_rest_do_not_queue_behind_it() {
    let (mut cluster, mut crowd) = start_mature(&[0]);
    // It signs ahead at twice the capacity, and goes back to its first refusal.
    let (mut sent, mut signed) = (VecDeque::<(Id, usize)>::new(), Vec::new());
    let (mut next, mut steady) = (0, 0);
    for tick in 0..3000 {
        while let Some((id, nonce)) = sent.pop_front_if(|(id, _)| cluster.fates[*id].end.is_some())
        {
            if cluster.fates[id].is_shed()
                && sent.iter().all(|it| cluster.fates[it.0].end.is_none() || it.1 > nonce)
            {
                next = nonce;
                sent.clear();
            }
        }
        for _ in 0..2 * CAPACITY {
            signed.resize_with(signed.len().max(next + 1), || pay(&mut cluster.wallets[0]));
            sent.push_back((cluster.submit(next % GATEWAYS, signed[next].clone()), next));
            next += 1;
        }
        crowd.run(&mut cluster, 1, 1);
        steady = if tick == 2000 { crowd.ids.len() } else { steady };
    }
    cluster.settle();
    crowd.slowest(&cluster, 0..steady);
    let slowest = crowd.slowest(&cluster, steady..crowd.ids.len());
    // What has left the fair queue is served in order: at most 520 payments, or 130 ms of this disk.
    assert!(slowest <= ms(140), "{slowest:?}");
    assert!(cluster.fates.iter().any(Fate::is_shed));
    assert!(cluster.reads >= 3000 * CAPACITY * 3 / 4, "{}", cluster.reads);
}

#[test]
fn senders_that_send_each_refused_nonce_again_on_a_timer_of_its_own_keep_the_leader_busy() {
    let (mut cluster, _) = start_mature(&[0]);
    cluster.reads_per_tick = 2;
    let (mut sent, mut timers) = (Vec::<(Id, Checked)>::new(), BTreeMap::new());
    let (mut receipts, mut reads) = (0, 0);
    for tick in 0..7000 {
        let now = cluster.now();
        sent.retain(|(id, payment)| {
            let fate = &cluster.fates[*id];
            let due = now + ms(20 + *id as u64 * 7919 % 620);
            timers.extend(fate.is_shed().then(|| ((due, *id), payment.clone())));
            fate.end.is_none()
        });
        let mut due = Vec::from_iter(timers.extract_if(..(now, 0), |_, _| true).map(|it| it.1));
        due.extend((0..4).map(|wallet| pay(&mut cluster.wallets[wallet])));
        for payment in due {
            sent.push((cluster.submit(cluster.fates.len() % GATEWAYS, payment.clone()), payment));
        }
        cluster.tick();
        if tick == 3000 {
            (receipts, reads) = (cluster.included.len(), cluster.reads);
        }
    }
    let (receipts, reads) = (cluster.included.len() - receipts, cluster.reads - reads);
    assert!(receipts >= 2 * 4000 * 8 / 10, "{receipts} receipts for {reads} reads");
}

#[test]
fn nothing_is_thrown_away_behind_a_nonce_that_is_only_queued() {
    let (mut cluster, _) = start_mature(&[0]);
    // Only the first needs the disk, which has stopped.
    cluster.reads_per_tick = 0;
    let mut ids = vec![cluster.send(0, pay)];
    ids.extend((0..100).map(|_| cluster.send(0, call)));
    cluster.run_for(ms(10));
    cluster.wallets[0].nonce = 100_000;
    let refused = cluster.send(0, call);
    cluster.run_for(ms(6000));
    assert!(cluster.fates[refused].refusal().is_some());
    cluster.reads_per_tick = CAPACITY;
    cluster.settle();
    assert!(ids.iter().all(|id| cluster.fates[*id].receipt().is_some()));
    assert_eq!(cluster.counters.get("forewarn_unhinted_misses_total", &[]), 0);
}

#[test]
fn a_nonce_that_fills_a_gap_takes_the_place_of_its_senders_highest() {
    let (mut cluster, mut crowd) = start_mature(&[0]);
    for wallet in 0..20 {
        (100..200).for_each(|nonce| _ = cluster.send(wallet, pay_at(nonce)));
        cluster.run_for(ms(50));
    }
    let (held, mut low) = (cluster.fates.len(), Vec::new());
    crowd.run(&mut cluster, 2 * CAPACITY, 2500);
    let meanwhile = crowd.ids.len();
    for nonce in 0..100 {
        low.extend((0..20).map(|wallet| cluster.send(wallet, pay_at(nonce))));
        crowd.run(&mut cluster, 2 * CAPACITY, 5);
    }
    cluster.settle();
    let others = crowd.fates(&cluster, meanwhile..crowd.ids.len());
    assert!(others.iter().filter(|fate| fate.is_shed()).count() > others.len() / 2);
    assert!(low.iter().all(|id| cluster.fates[*id].receipt().is_some()));
    for run in cluster.fates[..held].chunks(100) {
        assert!(run.is_sorted_by_key(Fate::is_shed) && run[99].is_shed(), "from the top down");
    }
}

#[test]
fn a_bank_that_resends_after_any_delay_is_served_within_a_second_of_the_overloads_end() {
    for delay in [20, 600, 4000] {
        let (mut cluster, mut crowd) = start_mature(&[0]);
        let (mut sent, mut due) = (Vec::<(Id, Checked)>::new(), BTreeMap::new());
        let mut late = Vec::new();
        for tick in 0..12_000 {
            let now = cluster.now();
            sent.retain(|(id, payment)| {
                let (fate, place) = (&cluster.fates[*id], (now + ms(delay), *id));
                due.extend(fate.refusal().map(|_| (place, payment.clone())));
                fate.end.is_none()
            });
            let mut payments =
                Vec::from_iter(due.extract_if(..(now, 0), |_, _| true).map(|it| it.1));
            payments.push(pay(&mut cluster.wallets[0]));
            for payment in payments {
                sent.push((cluster.submit(tick % GATEWAYS, payment.clone()), payment));
                late.extend((tick >= 4000).then_some(cluster.fates.len() - 1));
            }
            crowd.run(&mut cluster, if tick < 3000 { 2 * CAPACITY } else { 0 }, 1);
        }
        assert!(cluster.fates.iter().any(Fate::is_shed));
        let refused = late.iter().filter(|id| cluster.fates[**id].error().is_some()).count();
        assert_eq!(refused, 0, "with a delay of {delay} ms");
        assert!(due.is_empty() && sent.len() < 50, "{} wait", sent.len());
    }
}

#[test]
fn banks_that_are_far_behind_catch_up_in_one_round_of_resends_beside_other_traffic() {
    for (banks, delay) in [(1, 600), (1, 3000), (4, 3000)] {
        let (mut cluster, mut crowd) = start_mature(&[0]);
        let (mut sent, mut due) = (Vec::<(Id, Checked)>::new(), BTreeMap::new());
        let (mut refused_at, mut late) = (Duration::ZERO, Vec::new());
        let (start, end) = (cluster.now(), 6000);
        for tick in 0..end + delay + 3000 {
            let now = cluster.now();
            sent.retain(|(id, payment)| {
                let fate = &cluster.fates[*id];
                if fate.refusal().is_some() {
                    due.insert((now + ms(delay), *id), payment.clone());
                    refused_at = now - start;
                }
                fate.end.is_none()
            });
            let resent = Vec::from_iter(due.extract_if(..(now, 0), |_, _| true).map(|it| it.1));
            let new = pay(&mut cluster.wallets[tick as usize % banks]);
            for payment in resent.into_iter().chain([new]) {
                sent.push((cluster.submit(tick as usize % GATEWAYS, payment.clone()), payment));
            }
            late.extend((tick >= end + delay + 2000).then_some(cluster.fates.len() - 1));
            // Afterwards the disk has room, and a few payments are always waiting for it.
            let rate = match tick {
                _ if tick < end => 2 * CAPACITY,
                _ => usize::from(tick % 50 == 0) * 250,
            };
            cluster.reads_per_tick = if tick < end { CAPACITY } else { 5 * CAPACITY };
            crowd.run(&mut cluster, rate, 1);
        }
        let run = format!("{banks} banks, {delay} ms");
        assert!((ms(end - 100)..ms(end + 1000)).contains(&refused_at), "{run}: {refused_at:?}");
        cluster.settle();
        let slowest = late.iter().map(|id| cluster.fates[*id].receipt().unwrap()).max();
        assert!(slowest <= Some(ms(100)), "{run}: {slowest:?}");
    }
}

#[test]
fn a_generous_gas_limit_costs_a_cheap_payment_nothing() {
    let (mut cluster, mut crowd) = start_mature(&burn(1_200_000));
    (cluster.rig.desk.cpu_tick, cluster.rig.desk.rehearsal_time) = (ms(1) / 5, Some(ms(10)));
    let mut cheap = Vec::new();
    for wallet in (0..CROWD_FIRST).step_by(2) {
        (cluster.wallets[wallet].gas_limit, cluster.wallets[wallet + 1].gas_limit) =
            (1 << 24, 1 << 24);
        cluster.send(wallet, call);
        cheap.push(cluster.send(wallet + 1, pay));
        crowd.run(&mut cluster, 0, 2);
    }
    cluster.settle();
    assert!(cluster.fates.iter().filter(|fate| fate.is_shed()).count() > 500);
    let slowest = cheap.iter().map(|id| cluster.fates[*id].receipt().unwrap()).max();
    assert!(slowest <= Some(ms(100)), "{slowest:?}");
}

#[test]
fn a_far_nonce_does_not_exempt_its_sender() {
    let (mut cluster, mut crowd) = start_mature(&[0]);
    let flood = Vec::from_iter(
        [1 << 60].into_iter().chain(0..8000).map(|nonce| pay_at(nonce)(&mut cluster.wallets[0])),
    );
    flood.into_iter().for_each(|payment| _ = cluster.submit(0, payment));
    let others = crowd.run(&mut cluster, 1, 1000);
    cluster.settle();
    crowd.slowest(&cluster, others);
    assert!(cluster.fates.iter().any(Fate::is_shed));
}

#[test]
fn costly_transactions_do_not_hold_up_payments() {
    for (gas, gas_limit) in [(900_000, ORDINARY_GAS), (15_000_000, 1 << 24)] {
        let (mut cluster, mut crowd) = start_mature(&burn(gas));
        // The largest take a second.
        (cluster.rig.desk.cpu_tick, cluster.rig.desk.rehearsal_time) = (ms(1), Some(ms(600)));
        for wallet in 0..CROWD_FIRST {
            cluster.wallets[wallet].gas_limit = gas_limit;
            cluster.send(wallet, call);
            crowd.run(&mut cluster, 1, 1);
        }
        cluster.settle();
        let slowest = crowd.slowest(&cluster, 0..crowd.ids.len());
        assert!(slowest <= ms(100), "{slowest:?} beside transactions of {gas} gas");
        assert!(cluster.included.len() >= crowd.ids.len() + 30);
    }
}

#[test]
fn bulky_transactions_leave_room_for_payments() {
    let (mut cluster, mut crowd) = start(&[0]);
    cluster.reads_per_tick = 0;
    for wallet in 0..1200 {
        cluster.wallets[wallet].gas_limit = 1_400_000;
        cluster.send(wallet, |wallet| {
            // An early nonce, so that it stays.
            wallet.nonce = 1;
            let raw = wallet.sign(CONTRACT.into(), U256::ZERO, &[0; 120_000]);
            check(wallet, raw)
        });
    }
    let payments = crowd.run(&mut cluster, 1000, 1);
    cluster.reads_per_tick = usize::MAX;
    cluster.settle();
    crowd.slowest(&cluster, payments);
    assert!(cluster.fates.iter().any(Fate::is_shed));
}

#[test]
fn work_that_waits_for_a_follower_does_not_lower_the_capacity() {
    let (mut cluster, mut crowd) = start_mature(&[0]);
    cluster.reads_per_tick = usize::MAX;
    // A stalled follower's hints never come, beside a trickle of payments.
    let round = Round { term: 1, boot: 1, number: 1 };
    for sequence in 0..400 {
        let forward = |wallet: u64| {
            let payment = pay(&mut cluster.wallets[wallet as usize]);
            Forward { hinting: Hinting::Begun, ..forward(wallet, &payment) }
        };
        let forwards = (10 * sequence..10 * sequence + 10).map(forward).collect();
        let message = Upward { round, sequence, forwards, ..Upward::default() };
        cluster.rig.desk.arrivals.push_back((GATEWAYS as u16, message));
        crowd.run(&mut cluster, 1, 1);
        cluster.run_for(ms(19));
    }
    assert!(cluster.counters.get("forewarn_hints_late_total", &[]) > 3900);
    crowd.run(&mut cluster, 10, 500);
    cluster.settle_receipted();
}

#[test]
fn the_pile_of_a_short_cut_shuts_newcomers_out_for_at_most_a_second() {
    // A newcomer every so many milliseconds: half of what the leader can do, or a trickle.
    for apart in [1, 100] {
        let (mut cluster, mut crowd) = start_mature(&[0]);
        // The leader can do a sixth of what it assumes, which no queue has yet shown.
        cluster.reads_per_tick = CAPACITY / 2;
        cluster.gateways.iter_mut().for_each(|gateway| gateway.link_broke(LEADER));
        (0..2 * CROWD_FIRST).for_each(|n| _ = cluster.send(n % CROWD_FIRST, pay));
        cluster.run_for(ms(150));
        let mut served = vec![cluster.now()];
        for _ in 0..5000 / apart {
            crowd.run(&mut cluster, 1, 1);
            cluster.run_for(ms(apart - 1));
        }
        let end = cluster.now();
        let after = crowd.run(&mut cluster, 1, 200);
        cluster.settle();

        let newcomers = crowd.fates(&cluster, 0..after.start).into_iter();
        let prompt = newcomers.filter(|fate| fate.receipt().is_some_and(|took| took <= ms(1000)));
        served.extend(prompt.map(|fate| fate.sent_at).chain([end]));
        let shut_out = served.windows(2).map(|pair| pair[1] - pair[0]).max();
        assert!(shut_out <= Some(ms(1000)), "shut out for {shut_out:?}");
        // Nothing that was admitted pays for that with a refusal.
        assert_eq!(cluster.counters.get("forewarn_overloads_total", &["overdue"]), 0);
        let mut failed = cluster.fates.iter().filter(|fate| fate.receipt().is_none());
        assert!(failed.all(|fate| fate.is_shed() && fate.end.as_ref().unwrap().0 <= ms(150)));
        assert!(crowd.slowest(&cluster, after) <= ms(15));
    }
}
