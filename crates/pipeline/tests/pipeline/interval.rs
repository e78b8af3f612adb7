//! An operator's least time between blocks.

use forewarn_types::Refusal;

use crate::cluster::{Cluster, ms, pay};

#[test]
fn blocks_keep_their_distance_and_a_payment_waits_for_one_interval_at_most() {
    // With the longer gap, the idle second's block falls due just after a payment's.
    for gap_ms in [10, 310] {
        let mut cluster = Cluster::with_block_interval(1, ms(200));
        let (mut head, mut times) = (cluster.head(), Vec::new());
        for at in 0..5_000 {
            if at % gap_ms == 0 {
                cluster.send(0, pay);
            }
            cluster.tick_by(ms(1));
            times.extend((head..cluster.head()).map(|_| cluster.now()));
            head = cluster.head();
        }
        cluster.settle();
        assert!(times.len() > 15);
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] >= ms(200)), "{times:?}");
        for fate in &cluster.fates {
            assert!(fate.receipt().unwrap() < ms(250));
        }
    }
}

#[test]
fn the_longest_interval_delays_a_refusal_for_lateness_by_no_more_than_itself() {
    let mut cluster = Cluster::with_block_interval(1, ms(500));
    cluster.run_for(ms(1_100));
    cluster.wallets[0].set_deadline(1_050);
    let late = cluster.send(0, pay);
    cluster.run_for(ms(500));
    assert_eq!(cluster.fates[late].refusal(), Some(&Refusal::Expired { deadline_ms: 1_050 }));
}
