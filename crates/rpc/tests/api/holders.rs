//! Filters that outlast their node, since the members share them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use forewarn_ledger::testing::Wallet;
use forewarn_rpc::Limits;
use forewarn_types::NodeId;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::sync::Barrier;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::balancer::balanced;
use crate::cluster::{Cluster, assert_error, call, eventually, hex};
use crate::logs::values;
use crate::polls::{CHANGES, poll};

/// A cluster, and a filter that node `maker` has made.
async fn start(nodes: usize, maker: usize) -> (Cluster, Value) {
    let cluster = Cluster::start(nodes).await;
    // Each then knows that it lacks no copies.
    for node in &cluster.nodes {
        eventually(async || node.get("/health").await.status().is_success()).await;
    }
    let id = json!([cluster.nodes[maker].ask("eth_newFilter", json!([{}])).await]);
    (cluster, id)
}

/// It starts again with nothing.
async fn crash(cluster: &mut Cluster, node: NodeId) {
    cluster.nodes[usize::from(node)].stop().await.unwrap().unwrap();
    cluster.script().left_filters = None;
    cluster.script().spread_to.clear();
    cluster.nodes[usize::from(node)] = cluster.run(node, Limits::default(), async {}).await;
}

/// Waits until the `nodes` have been offered copies, and for those to count.
async fn await_spread(cluster: &Cluster, nodes: &[NodeId]) {
    eventually(async || nodes.iter().any(|it| cluster.script().spread_to.contains(it))).await;
    // The tests have one thread, and the rest waits for nothing but it.
    for _ in 0..1000 {
        tokio::task::yield_now().await;
    }
}

/// ethers takes no notice of `filter not found`.
#[tokio::test]
async fn a_filter_outlasts_the_death_of_its_node() {
    let ((mut cluster, id), mut wallet) = (start(3, 0).await, Wallet::new(0));
    cluster.commit([wallet.register(0, 1)]);
    assert_eq!(values(&poll(&cluster.nodes[1], &id).await.unwrap()), [1]);
    crash(&mut cluster, 0).await;
    for node in [1, 0, 2] {
        cluster.commit([wallet.register(0, 2)]);
        assert_eq!(values(&poll(&cluster.nodes[node], &id).await.unwrap()), [2]);
    }
}

#[tokio::test]
async fn a_filter_that_nobody_polls_outlasts_a_crash_of_every_node_in_turn() {
    let (mut cluster, id) = start(3, 0).await;
    cluster.commit([Wallet::new(0).register(0, 1)]);
    for node in 0..3 {
        crash(&mut cluster, node).await;
        await_spread(&cluster, &[node]).await;
    }
    assert_eq!(values(&poll(&cluster.nodes[1], &id).await.unwrap()), [1]);
}

#[tokio::test]
async fn a_filter_outlasts_the_removal_of_most_of_its_holders_while_they_are_down() {
    let ((mut cluster, id), mut wallet) = (start(5, 4).await, Wallet::new(0));
    for gone in [4, 3, 2] {
        cluster.nodes[usize::from(gone)].stop().await.unwrap().unwrap();
        cluster.script().removed.push(gone);
        cluster.script().spread_to.clear();
        await_spread(&cluster, &[0, 1]).await;
        cluster.commit([wallet.register(0, 1)]);
        assert_eq!(values(&poll(&cluster.nodes[0], &id).await.unwrap()), [1]);
    }
    // One that has just started finds it at once.
    cluster.nodes[1].stop().await.unwrap().unwrap();
    cluster.nodes[1] = cluster.run(1, Limits::default(), async {}).await;
    assert_eq!(poll(&cluster.nodes[1], &id).await, Ok(json!([])));
}

#[tokio::test]
async fn a_keeper_that_is_cut_off_gives_nothing_and_repeats_nothing_on_its_return() {
    let ((cluster, id), mut wallet) = (start(3, 2).await, Wallet::new(0));
    assert_eq!(poll(&cluster.nodes[2], &id).await, Ok(json!([])));
    cluster.script().cut_off = vec![2];
    cluster.commit([wallet.register(0, 1)]);
    assert_eq!(values(&poll(&cluster.nodes[0], &id).await.unwrap()), [1]);
    assert_error(&cluster.nodes[2].error(CHANGES, id.clone()).await, -32005, "poll again");
    cluster.script().cut_off.clear();
    cluster.commit([wallet.register(0, 2)]);
    assert_eq!(values(&poll(&cluster.nodes[2], &id).await.unwrap()), [2]);
}

#[tokio::test]
async fn a_copy_that_a_crash_has_emptied_gives_no_old_one_a_majority() {
    let (mut cluster, id) = start(3, 0).await;
    cluster.script().cut_off = vec![2];
    cluster.commit([Wallet::new(0).register(0, 1)]);
    assert_eq!(values(&poll(&cluster.nodes[0], &id).await.unwrap()), [1]);
    cluster.script().cut_off = vec![0];
    crash(&mut cluster, 1).await;
    assert_error(&cluster.nodes[2].error(CHANGES, id.clone()).await, -32005, "poll again");
    crash(&mut cluster, 0).await;
    cluster.script().cut_off.clear();
    assert_error(&poll(&cluster.nodes[2], &id).await.unwrap_err(), -32000, "filter not found");
}

#[tokio::test]
async fn a_second_try_gets_the_changes_of_a_first_that_a_dead_keeper_gave() {
    let (mut cluster, id) = start(3, 0).await;
    cluster.commit([Wallet::new(0).register(0, 1)]);
    let body = call(1, CHANGES, id.clone());
    assert_eq!(values(&balanced(&cluster.nodes[0], "a", "first", &body).await.1["result"]), [1]);
    crash(&mut cluster, 0).await;
    assert_eq!(values(&balanced(&cluster.nodes[1], "a", "again", &body).await.1["result"]), [1]);
}

#[tokio::test]
async fn a_filter_that_is_uninstalled_or_was_never_made_is_not_found_at_any_node() {
    let (cluster, id) = start(3, 0).await;
    assert_eq!(cluster.nodes[1].ask("eth_uninstallFilter", id.clone()).await, true);
    cluster.script().cut_off = vec![2];
    for (node, id) in [(0, &id), (1, &id), (0, &json!([format!("0x8{:031x}", 1)]))] {
        assert_error(&poll(&cluster.nodes[node], id).await.unwrap_err(), -32000, "not found");
    }
}

/// ethers polls an ended filter for ever.
#[tokio::test]
async fn polls_of_ended_filters_do_not_wait_for_a_member_that_is_known_to_be_away() {
    let (cluster, _live) = start(5, 0).await;
    cluster.script().cut_off = vec![4];
    let ended = |number: usize| call(number, CHANGES, json!([format!("0x8{number:027x}0000")]));
    let began = Instant::now();
    for number in 0..40 {
        let reply = cluster.nodes[0].exchange(ended(number)).await;
        assert_error(&reply["error"], -32000, "filter not found");
    }
    assert!(began.elapsed() < Duration::from_millis(40 * 900), "each has waited");
}

/// A filter may end here, since a poll's last word can be lost. It must not skip or repeat.
#[tokio::test]
async fn filters_give_each_change_once_while_messages_are_lost_or_late_and_keepers_change() {
    let (cluster, mut wallet) = (start(5, 0).await.0, Wallet::new(0));
    let make = async |it: usize| cluster.nodes[it % 5].ask("eth_newFilter", json!([{}])).await;
    let ids = join_all((0..30).map(make)).await;
    let follow = async |id: Value| {
        let mut heard = Vec::new();
        while heard.len() < 40 {
            let node = &cluster.nodes[rand::random_range(0..5)];
            match node.try_ask(CHANGES, json!([id])).await {
                Ok(logs) => heard.extend(values(&logs)),
                Err(error) if error["code"] == -32005 => {}
                Err(_) => return false,
            }
            assert!(heard.iter().copied().eq(0..heard.len() as u64), "{heard:?}");
            sleep(Duration::from_millis(20)).await;
        }
        true
    };
    let trouble = async {
        cluster.script().loss = 0.03;
        for value in 0..40 {
            if value % 5 == 0 {
                cluster.script().cut_off = vec![(value / 5 % 5) as NodeId];
            }
            cluster.commit([wallet.register(0, value)]);
            sleep(Duration::from_millis(300)).await;
        }
        cluster.script().loss = 0.0;
        cluster.script().cut_off.clear();
    };
    let (whole, ()) = tokio::join!(join_all(ids.into_iter().map(follow)), trouble);
    assert!(whole.contains(&true));
}

/// Polls through node 1, in a batch that then waits at the returned gate. Returns once it has the changes.
async fn poll_slowly(cluster: &Cluster, id: &Value) -> (JoinHandle<Value>, Arc<Barrier>) {
    let (mut wallet, mut payer) = (Wallet::new(0), Wallet::new(1));
    loop {
        let gate = Arc::new(Barrier::new(2));
        cluster.commit([wallet.register(0, 1)]);
        cluster.script().barrier = Some(gate.clone());
        let raw = json!([hex(payer.pay(wallet.address, 1))]);
        let body = json!([call(1, CHANGES, id.clone()), call(2, "eth_sendRawTransaction", raw)]);
        let reply = cluster.nodes[1].http.post(cluster.nodes[1].url("/")).json(&body).send();
        let reply = tokio::spawn(async { reply.await.unwrap().json().await.unwrap() });
        sleep(Duration::from_millis(200)).await;
        // Another poll must wait, unless it was first.
        if cluster.nodes[0].try_ask(CHANGES, id.clone()).await.is_err() {
            return (reply, gate);
        }
        gate.wait().await;
        reply.await.unwrap();
    }
}

#[tokio::test]
async fn a_poll_whose_last_word_is_held_up_ends_no_filter_while_its_node_answers() {
    let (cluster, id) = start(3, 0).await;
    let (reply, gate) = poll_slowly(&cluster, &id).await;
    // As in overload: neither that word nor a hold gets through, for longer than a silence may last.
    cluster.script().partitioned = true;
    gate.wait().await;
    assert_eq!(values(&reply.await.unwrap()[0]["result"]), [1]);
    sleep(Duration::from_secs(7)).await;
    cluster.script().partitioned = false;
    assert_eq!(poll(&cluster.nodes[0], &id).await, Ok(json!([])));
}

#[tokio::test]
async fn a_filter_ends_if_a_node_is_cut_off_while_it_has_changes_to_write() {
    let (cluster, id) = start(3, 0).await;
    let _waiting = poll_slowly(&cluster, &id).await;
    cluster.script().cut_off = vec![1];
    assert_error(&poll(&cluster.nodes[0], &id).await.unwrap_err(), -32000, "filter not found");
}

#[tokio::test]
async fn a_keeper_that_reaches_only_the_polled_node_is_passed_over() {
    let (cluster, id) = start(5, 4).await;
    cluster.script().broken = vec![[4, 1], [4, 2], [4, 3]];
    cluster.commit([Wallet::new(0).register(0, 1)]);
    assert_eq!(values(&cluster.nodes[0].ask(CHANGES, id).await), [1]);
}

#[tokio::test]
async fn others_spread_a_filter_whose_maker_reaches_no_majority() {
    let mut cluster = Cluster::start(5).await;
    cluster.script().broken = vec![[4, 1], [4, 2], [4, 3]];
    let id = json!([cluster.nodes[4].ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    await_spread(&cluster, &[1, 2, 3]).await;
    crash(&mut cluster, 4).await;
    assert_eq!(values(&poll(&cluster.nodes[1], &id).await.unwrap()), [1]);
}

#[tokio::test]
async fn a_poll_whose_last_word_reaches_nobody_before_a_stop_gives_it_after_the_start() {
    let (mut cluster, id) = start(3, 0).await;
    let (reply, gate) = poll_slowly(&cluster, &id).await;
    // As if the others had stopped first.
    cluster.script().partitioned = true;
    gate.wait().await;
    assert_eq!(values(&reply.await.unwrap()[0]["result"]), [1]);
    cluster.nodes[1].stop().await.unwrap().unwrap();
    cluster.script().partitioned = false;
    cluster.nodes[1] = cluster.run(1, Limits::default(), async {}).await;
    assert_eq!(poll(&cluster.nodes[0], &id).await, Ok(json!([])));
}

#[tokio::test]
#[should_panic(expected = "known bug late-last-word")]
async fn a_filter_waits_for_a_node_that_has_stopped_with_a_polls_last_word() {
    let (mut cluster, id) = start(3, 0).await;
    let (reply, gate) = poll_slowly(&cluster, &id).await;
    cluster.script().partitioned = true;
    gate.wait().await;
    assert_eq!(values(&reply.await.unwrap()[0]["result"]), [1]);
    cluster.nodes[1].stop().await.unwrap().unwrap();
    cluster.script().partitioned = false;
    sleep(Duration::from_secs(6)).await;
    // A new keeper counts the silence afresh.
    for _ in 0..20 {
        let answer = cluster.nodes[0].try_ask(CHANGES, id.clone()).await;
        let is_ended = answer.is_err_and(|it| it["message"] == "filter not found");
        assert!(!is_ended, "known bug late-last-word");
    }
}

#[tokio::test]
async fn a_replica_gets_past_any_minority_of_keepers_that_it_cannot_reach() {
    let cluster = Cluster::start(10).await;
    // It is no member, and so greets none.
    cluster.script().removed = vec![9];
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    let random = (u128::from_str_radix(&id[0].as_str().unwrap()[2..], 16).unwrap() >> 16) as u64;
    let mut others = Vec::from_iter(1..9u16);
    others.sort_by_key(|&node| random.wrapping_mul(2 * u64::from(node) + 1));
    cluster.script().cut_off = [&[0], &others[..3]].concat();
    cluster.commit([Wallet::new(0).register(0, 1)]);
    assert_eq!(values(&cluster.nodes[9].ask(CHANGES, id).await), [1]);
}

#[tokio::test]
async fn a_member_that_has_crashed_is_healthy_only_once_it_has_its_copies() {
    let (mut cluster, _) = start(3, 0).await;
    // A copy does not fit, and so stands for one that waits behind thousands.
    cluster.script().message_bytes_max = Some(256);
    crash(&mut cluster, 1).await;
    let is_healthy = cluster.nodes[1].get("/health").await.status().is_success();
    assert!(!cluster.script().spread_to.contains(&1));
    assert!(!is_healthy);
    cluster.script().message_bytes_max = None;
    eventually(async || cluster.nodes[1].get("/health").await.status().is_success()).await;
    assert!(cluster.script().spread_to.contains(&1));
}

#[tokio::test]
async fn members_that_lack_their_copies_are_healthy_while_no_majority_has_its_own() {
    let (mut cluster, _) = start(4, 0).await;
    cluster.script().message_bytes_max = Some(256);
    crash(&mut cluster, 1).await;
    assert!(!cluster.nodes[1].get("/health").await.status().is_success());
    crash(&mut cluster, 2).await;
    assert!(cluster.nodes[2].get("/health").await.status().is_success());
}

async fn problem(cluster: &Cluster, node: usize, path: &str) -> Value {
    cluster.nodes[node].get(path).await.json::<Value>().await.unwrap()["problem"].take()
}

/// Five members, of which 3 and 4 are back from a cut that has cost them their copies, and have been given none.
async fn two_have_returned(maker: usize, broken: &[[NodeId; 2]]) -> Cluster {
    let (cluster, _) = start(5, maker).await;
    cluster.script().cut_off = vec![3, 4];
    cluster.script().spread_to.clear();
    cluster.script().only_unlinked = vec![3, 4];
    sleep(Duration::from_secs(5)).await;
    await_spread(&cluster, &[1, 2]).await;
    // They stand for copies that wait behind thousands.
    cluster.script().lost_spreads = (0..5).flat_map(|it| [[it, 3], [it, 4]]).collect();
    cluster.script().broken = broken.into();
    cluster.script().cut_off.clear();
    cluster.script().only_unlinked.clear();
    cluster
}

#[tokio::test]
async fn members_that_return_from_a_cut_are_healthy_only_once_they_have_their_copies() {
    let cluster = two_have_returned(0, &[]).await;
    for node in [3, 4] {
        eventually(async || problem(&cluster, node, "/health").await == "copying filters").await;
        // It can serve, so its clients are not sent away.
        assert_eq!(problem(&cluster, node, "/health?drain").await, Value::Null);
    }
    cluster.script().spread_to.clear();
    cluster.script().lost_spreads.clear();
    for node in [3, 4] {
        eventually(async || problem(&cluster, node.into(), "/health").await.is_null()).await;
        await_spread(&cluster, &[node]).await;
    }
}

/// Links come back one by one, and an answer may be late.
#[tokio::test]
async fn a_member_that_lacks_its_copies_is_not_healthy_for_want_of_one_answer() {
    let cluster = two_have_returned(0, &[[2, 3]]).await;
    eventually(async || problem(&cluster, 3, "/health").await == "copying filters").await;
}

/// The first to get its copy is then the filter's first keeper, but it has said that it owes nothing.
#[tokio::test]
async fn a_member_finishes_a_spread_that_has_reached_only_one_of_two_that_returned() {
    let cluster = two_have_returned(3, &[]).await;
    cluster.script().spread_to.clear();
    cluster.script().lost_spreads.retain(|it| it[1] == 4);
    await_spread(&cluster, &[3]).await;
    sleep(Duration::from_millis(1500)).await;
    cluster.script().lost_spreads = vec![[3, 4]];
    await_spread(&cluster, &[4]).await;
}

#[tokio::test]
async fn most_members_are_healthy_at_once_after_all_have_been_cut_off() {
    let (cluster, _) = start(3, 0).await;
    cluster.script().partitioned = true;
    cluster.script().leaderless = true;
    sleep(Duration::from_secs(4)).await;
    cluster.script().lost_spreads = (0..9).map(|it| [it / 3, it % 3]).collect();
    cluster.script().leaderless = false;
    for look in 0..20 {
        cluster.script().partitioned = look < 5;
        let problems = join_all((0..3).map(|it| problem(&cluster, it, "/health"))).await;
        assert!(problems.iter().filter(|it| it.is_null()).count() >= 2, "{problems:?}");
        sleep(Duration::from_millis(50)).await;
    }
}

/// By the others' record it is for that member to spread the filter, and by its own it is for them.
#[tokio::test]
async fn a_filter_is_spread_though_its_first_keeper_has_missed_the_record_that_lists_it() {
    let (mut cluster, _) = start(3, 0).await;
    cluster.script().unwritten = Some(0);
    crash(&mut cluster, 0).await;
    await_spread(&cluster, &[0]).await;
    eventually(async || problem(&cluster, 0, "/health").await.is_null()).await;
    cluster.script().unwritten = None;
    crash(&mut cluster, 1).await;
    await_spread(&cluster, &[1]).await;
}

/// Whether member 4 fails `/health` once it is back from a cut of the links `broken`, during which node 1 has made a
/// filter. The cut lasts for `time` before that, and the member keeps its leader throughout.
async fn misses_its_copy(broken: &[[NodeId; 2]], time: Duration) -> bool {
    let (cluster, _) = start(5, 1).await;
    cluster.script().broken = broken.into();
    // They stand for copies that wait behind thousands.
    cluster.script().lost_spreads = (0..4).map(|it| [it, 4]).collect();
    sleep(time).await;
    cluster.nodes[1].ask("eth_newFilter", json!([{}])).await;
    cluster.script().broken.clear();
    for _ in 0..80 {
        if problem(&cluster, 4, "/health").await == "copying filters" {
            return true;
        }
        sleep(Duration::from_millis(50)).await;
    }
    false
}

/// A member takes a stall of the tests' one thread for a long pause, and asks for its copies. So a yes counts only
/// from a try that had none.
async fn holds_with_no_stall(condition: impl AsyncFn() -> bool) -> bool {
    let is_stall = |since: Instant| since.elapsed() > Duration::from_millis(500);
    loop {
        let (mut looked, mut has_stalled) = (Instant::now(), false);
        let watch = async {
            loop {
                sleep(Duration::from_millis(10)).await;
                has_stalled |= is_stall(std::mem::replace(&mut looked, Instant::now()));
            }
        };
        let holds = tokio::select! { holds = condition() => holds, holds = watch => holds };
        if !holds || !(has_stalled || is_stall(looked)) {
            return holds;
        }
    }
}

#[tokio::test]
#[should_panic(expected = "known bug healthy-after-a-partial-cut")]
async fn a_member_that_was_cut_from_all_but_its_leader_is_not_healthy_without_its_copies() {
    let cut = async || misses_its_copy(&[[1, 4], [2, 4], [3, 4]], Duration::from_secs(5)).await;
    assert!(holds_with_no_stall(cut).await, "known bug healthy-after-a-partial-cut");
}

#[tokio::test]
#[should_panic(expected = "known bug healthy-after-a-short-absence")]
async fn a_member_that_was_briefly_away_is_not_healthy_without_a_filter_made_meanwhile() {
    let cut = async || misses_its_copy(&[[0, 4], [1, 4], [2, 4], [3, 4]], Duration::ZERO).await;
    assert!(holds_with_no_stall(cut).await, "known bug healthy-after-a-short-absence");
}
