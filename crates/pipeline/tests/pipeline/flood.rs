//! One busy sender, which sends each refused payment again, beside many others.

use std::collections::BTreeMap;
use std::time::Duration;

use forewarn_gateway::Checked;

use crate::cluster::{Cluster, GATEWAYS, Id, ms, pay};
use crate::holds::pay_at;
use crate::overload::start_mature;

/// Payments a millisecond.
const CAPACITY: usize = 4;

#[derive(Default)]
struct Flooder {
    /// Each with how often it has been refused.
    sent: Vec<(Id, Checked, u32)>,
    resends: BTreeMap<(Duration, Id), (Checked, u32)>,
}

impl Flooder {
    /// Sends `count` new payments. A refused one is due after `pause`, of its earlier refusals.
    fn tick(&mut self, cluster: &mut Cluster, count: usize, pause: fn(u32) -> Duration) {
        let now = cluster.now();
        self.sent.retain(|(id, payment, refusals)| {
            let (fate, due) = (&cluster.fates[*id], now + pause(*refusals));
            if fate.refusal().is_some() {
                self.resends.insert((due, *id), (payment.clone(), refusals + 1));
            }
            fate.end.is_none()
        });
        let mut due =
            Vec::from_iter(self.resends.extract_if(..(now, 0), |_, _| true).map(|it| it.1));
        due.extend((0..count).map(|_| (pay(&mut cluster.wallets[0]), 0)));
        for (payment, refusals) in due {
            let id = cluster.submit(cluster.fates.len() % GATEWAYS, payment.clone());
            self.sent.push((id, payment, refusals));
        }
    }
}

#[test]
fn a_flood_gets_only_what_the_other_senders_leave() {
    const TICKS: usize = 4000;
    for tenths in [7, 9] {
        let ((mut cluster, mut crowd), mut flooder) = (start_mature(&[0]), Flooder::default());
        let offered = |tick: usize| tick * CAPACITY * tenths / 10;
        for tick in 0..TICKS {
            flooder.tick(&mut cluster, CAPACITY, |refusals| ms(20 << refusals.min(5)));
            crowd.run(&mut cluster, offered(tick + 1) - offered(tick), 1);
        }
        assert!(cluster.included.len() >= TICKS * CAPACITY * 9 / 10, "the leader is kept busy");
        cluster.settle();
        let refused = crowd.refused(&cluster);
        assert_eq!(refused, 0, "others are refused at {tenths} tenths");
        let slowest = crowd.slowest(&cluster, 0..offered(TICKS));
        assert!(slowest <= ms(100), "{slowest:?} at {tenths} tenths");
        assert!(cluster.fates.iter().any(|fate| fate.is_shed()));
    }
}

/// How many of the others are refused 4 to 9 s after they have offered eight times their usual load for 10 s.
/// Throughout, a bank takes a twenty-fourth of the leader, and resends after 3 s.
fn refused_after_an_overload(usual_tenths: usize) -> usize {
    let ((mut cluster, mut crowd), mut bank) = (start_mature(&[0]), Flooder::default());
    // The crowd is too small to overload a faster leader.
    cluster.reads_per_tick = CAPACITY / 2;
    let offered = |tick: usize| tick * CAPACITY / 2 * usual_tenths / 10;
    let mut ticks = 0..;
    let [before, overload, _, after] = [(2, 1), (10, 8), (4, 1), (5, 1)].map(|(seconds, times)| {
        let earlier = crowd.refused(&cluster);
        for tick in ticks.by_ref().take(seconds * 1000) {
            bank.tick(&mut cluster, usize::from(tick % 12 == 0), |_| ms(3000));
            crowd.run(&mut cluster, times * (offered(tick + 1) - offered(tick)), 1);
        }
        crowd.refused(&cluster) - earlier
    });
    assert!(before == 0 && overload > 0, "{before} and {overload} were refused");
    after
}

#[test]
fn a_banks_arrears_get_nobody_else_refused_after_an_overload() {
    assert_eq!(refused_after_an_overload(5), 0);
    assert_eq!(refused_after_an_overload(9), 0, "others are refused");
}

#[test]
fn a_flooder_that_fills_its_gaps_slowly_has_every_verdict_in_time() {
    let (mut cluster, _) = start_mature(&[0]);
    let send = |cluster: &mut Cluster, nonce| cluster.send(0, pay_at(nonce));
    // All at once it is too much, so some is refused. Its own queue delays what it sends again.
    (5..17_005).for_each(|nonce| _ = send(&mut cluster, nonce));
    for nonce in 0..5 {
        cluster.run_for(ms(3000));
        send(&mut cluster, nonce);
    }
    cluster.settle();
    assert!(cluster.fates.iter().any(|fate| fate.is_shed()));
    let slowest = cluster.fates.iter().map(|fate| fate.end.as_ref().unwrap().0).max();
    assert!(slowest <= Some(ms(9000)), "{slowest:?}");
    assert!(cluster.fates[17_000..].iter().all(|fate| fate.receipt().is_some()));
}
