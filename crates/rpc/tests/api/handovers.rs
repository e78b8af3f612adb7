//! Filters that pass from one run of a node to the next.

use std::future::pending;
use std::time::Duration;

use forewarn_ledger::testing::Wallet;
use forewarn_rpc::Limits;
use serde_json::{Value, json};

use crate::cluster::{Cluster, assert_error};
use crate::logs::values;
use crate::polls::{CHANGES, poll};

#[tokio::test]
async fn a_filter_goes_on_while_its_restarted_node_keeps_its_own_clients_waiting() {
    let (mut cluster, mut wallet) = (Cluster::start(2).await, Wallet::new(0));
    let id = json!([cluster.nodes[1].ask("eth_newFilter", json!([{}])).await]);
    // The second stop comes before it has opened.
    for value in [1, 2] {
        cluster.nodes[1].stop().await.unwrap().unwrap();
        cluster.script().only_recovering = Some(1);
        cluster.nodes[1] = cluster.run(1, Limits::default(), pending()).await;
        cluster.commit([wallet.register(0, value)]);
        assert_eq!(values(&poll(&cluster.nodes[0], &id).await.unwrap()), [value]);
        assert_eq!(poll(&cluster.nodes[0], &id).await, Ok(json!([])));
    }
}

#[tokio::test]
async fn filters_that_no_other_node_has_vouched_for_neither_move_nor_pass_to_the_next_run() {
    let mut cluster = Cluster::start(3).await;
    cluster.script().replicas = vec![0];
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    for (is_cut_off, code, words) in [(true, -32005, "poll again"), (false, -32000, "not found")] {
        cluster.nodes[0].stop().await.unwrap().unwrap();
        cluster.script().partitioned = is_cut_off;
        cluster.nodes[0] = cluster.run(0, Limits::default(), async {}).await;
        assert_error(&cluster.nodes[0].error(CHANGES, id.clone()).await, code, words);
    }
}

#[tokio::test]
async fn a_filter_outlasts_a_restart_however_slow_the_other_nodes_disks_are() {
    let mut cluster = Cluster::start(3).await;
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    cluster.script().sync_time = Duration::from_secs(2);
    cluster.nodes[0].stop().await.unwrap().unwrap();
    cluster.nodes[0] = cluster.run(0, Limits::default(), async {}).await;
    assert_eq!(values(&poll(&cluster.nodes[1], &id).await.unwrap()), [1]);
}

/// Stops node 0, and returns the file of its filters.
async fn stop_keeper(cluster: &mut Cluster) -> Vec<u8> {
    cluster.nodes[0].stop().await.unwrap().unwrap();
    cluster.script().left_filters.clone().unwrap()
}

#[tokio::test]
async fn two_runs_do_not_take_the_same_filters_whomever_they_take_for_members() {
    let mut cluster = Cluster::start(5).await;
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    let left = stop_keeper(&mut cluster).await;
    cluster.script().removed = vec![3, 4];
    cluster.nodes[0] = cluster.run(0, Limits::default(), async {}).await;
    assert_eq!(values(&poll(&cluster.nodes[0], &id).await.unwrap()), [1]);
    stop_keeper(&mut cluster).await;
    cluster.script().left_filters = Some(left);
    cluster.script().removed = vec![1, 2];
    cluster.nodes[0] = cluster.run(0, Limits::default(), async {}).await;
    assert_error(&poll(&cluster.nodes[0], &id).await.unwrap_err(), -32000, "filter not found");
}

#[tokio::test]
async fn a_filter_outlasts_a_stop_for_as_long_as_it_would_wait_for_a_poll() {
    let mut cluster = Cluster::start(3).await;
    cluster.script().replicas = vec![0];
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    for (stopped_ms, expected) in [(240_000, Ok(json!([]))), (300_000, Err(json!(-32000)))] {
        let mut left: Value = serde_json::from_slice(&stop_keeper(&mut cluster).await).unwrap();
        left["left_ms"] = json!(left["left_ms"].as_u64().unwrap() - stopped_ms);
        cluster.script().left_filters = Some(left.to_string().into());
        cluster.nodes[0] = cluster.run(0, Limits::default(), async {}).await;
        assert_eq!(
            poll(&cluster.nodes[0], &id).await.map_err(|mut it| it["code"].take()),
            expected
        );
    }
}

#[tokio::test]
async fn a_filter_outlasts_the_removal_of_half_its_arbiters_and_ends_at_once_after_more() {
    for (removed, expected) in [(vec![3, 4], Ok(json!([]))), (vec![2, 3, 4], Err(json!(-32000)))] {
        let mut cluster = Cluster::start(5).await;
        let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
        stop_keeper(&mut cluster).await;
        for &gone in &removed {
            cluster.nodes[usize::from(gone)].stop().await.unwrap().unwrap();
        }
        cluster.script().removed = removed;
        cluster.nodes[0] = cluster.run(0, Limits::default(), async {}).await;
        assert_eq!(
            poll(&cluster.nodes[0], &id).await.map_err(|mut it| it["code"].take()),
            expected
        );
    }
}
