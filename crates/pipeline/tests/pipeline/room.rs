//! Memory for undecided transactions: who has it, and for how long.

use alloy_primitives::U256;

use crate::cluster::{CONTRACT, Cluster, GATEWAYS, check, ms, pay};
use crate::holds::pay_at;

const HOARDERS: usize = 8;

/// Sends early nonces through so many gateways, in falling sizes, each until it is refused.
fn filled(gateways: usize) -> Cluster {
    let mut cluster = Cluster::new(&[0], HOARDERS + 100);
    for wallet in &mut cluster.wallets[..HOARDERS] {
        (wallet.nonce, wallet.gas_limit) = (200, 2_000_000);
    }
    for size in [120_000, 30_000, 8000, 2000, 400, 0] {
        let first = cluster.fates.len();
        while !cluster.fates[first..].iter().any(|fate| fate.is_shed()) {
            for n in 0..4 * HOARDERS {
                let wallet = &mut cluster.wallets[n % HOARDERS];
                let raw = wallet.sign(CONTRACT.into(), U256::ZERO, &vec![0; size]);
                let early = check(wallet, raw);
                cluster.submit(n % gateways, early);
            }
            cluster.tick();
        }
    }
    assert!(cluster.now() < ms(900), "no gap has been given up yet");
    cluster
}

#[test]
fn those_who_have_filled_a_gateway_or_the_leader_give_way() {
    for (gateways, cause) in [(1, "gateway_full"), (GATEWAYS, "memory")] {
        let mut cluster = filled(gateways);
        assert!(cluster.counters.get("forewarn_overloads_total", &[cause]) > 0);
        let first = cluster.fates.len();
        let others = (HOARDERS..HOARDERS + 100).map(|wallet| pay(&mut cluster.wallets[wallet]));
        let mut payments = Vec::from_iter(others);
        // A sender's lowest nonce takes the room of its highest.
        payments.push(pay_at(0)(&mut cluster.wallets[0]));
        payments.into_iter().for_each(|payment| _ = cluster.submit(0, payment));
        cluster.run_for(ms(50));
        let missed = cluster.fates[first..].iter().filter(|fate| fate.receipt().is_none());
        assert_eq!(missed.count(), 0, "{cause}");
        cluster.settle();
        assert!(cluster.fates[..first].iter().all(|fate| fate.refusal().is_some()));
    }
}

#[test]
fn a_job_ends_when_its_call_has_though_its_sender_makes_progress() {
    let mut cluster = Cluster::new(&[0], 1);
    // One is held, and one is parked. The third's client only left early.
    let [held, parked, near] = [30, 2000, 5].map(|nonce| cluster.send(0, pay_at(nonce)));
    [held, parked, near].into_iter().for_each(|id| cluster.fates[id].has_gone.set(true));
    for nonce in (0..12).filter(|nonce| *nonce != 5) {
        (0..40).for_each(|_| cluster.tick_by(ms(25)));
        cluster.send(0, pay_at(nonce));
    }
    assert!(cluster.settle() < 100);
    assert!(cluster.fates[3..].iter().all(|fate| fate.receipt().is_some()));
}
