//! Filters and subscriptions that start from a past block.

use std::ops::RangeInclusive;

use forewarn_ledger::testing::Wallet;
use forewarn_rpc::Limits;
use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio_tungstenite::tungstenite::Message;

use crate::balancer::balanced;
use crate::cluster::{Cluster, PATIENT, assert_error, call};
use crate::logs::values;
use crate::polls::{CHANGES, poll};
use crate::websocket::Client;

const ALL: &str = "eth_getFilterLogs";

/// Commits a block for each value.
fn log(cluster: &Cluster, wallet: &mut Wallet, values: RangeInclusive<u64>) {
    values.for_each(|value| drop(cluster.commit([wallet.register(0, value)])));
}

async fn with_two_logs_a_query() -> Cluster {
    Cluster::with(1, Limits { logs_max: 2, latest_wait: PATIENT, ..Limits::default() }).await
}

#[tokio::test]
async fn a_filters_past_comes_once_with_whichever_call_reads_it_first() {
    // An event comes before each call.
    for (from, calls) in [
        ("0x2", [(CHANGES, 2..=4), (CHANGES, 5..=5), (CHANGES, 6..=6)]),
        ("earliest", [(CHANGES, 1..=4), (ALL, 1..=5), (CHANGES, 5..=6)]),
        ("0x2", [(ALL, 2..=4), (CHANGES, 5..=5), (ALL, 2..=6)]),
        ("0x4", [(ALL, 4..=4), (ALL, 4..=5), (CHANGES, 5..=6)]),
        ("latest", [(ALL, 4..=4), (CHANGES, 4..=5), (CHANGES, 6..=6)]),
    ] {
        let (cluster, mut wallet) = (Cluster::start(3).await, Wallet::new(0));
        log(&cluster, &mut wallet, 1..=3);
        let id = json!([cluster.nodes[2].ask("eth_newFilter", json!([{"fromBlock": from}])).await]);
        for ((value, node), (method, expected)) in (4..).zip(&cluster.nodes).zip(calls) {
            log(&cluster, &mut wallet, value..=value);
            let heard = values(&node.ask(method, id.clone()).await);
            assert_eq!(heard, Vec::from_iter(expected), "from {from}, {method} after {value}");
        }
    }
}

#[tokio::test]
async fn a_look_at_all_logs_takes_nothing_from_a_listener_that_has_polled_in_vain() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let id = json!([node.ask("eth_newFilter", json!([{"fromBlock": "0x2"}])).await]);
    assert_eq!(poll(node, &id).await, Ok(json!([])));
    log(&cluster, &mut Wallet::new(0), 1..=3);
    for method in [ALL, CHANGES] {
        assert_eq!(values(&node.ask(method, id.clone()).await), [2, 3]);
    }
}

#[tokio::test]
async fn a_past_that_is_too_much_for_one_answer_comes_over_several_polls() {
    let cluster = with_two_logs_a_query().await;
    let node = &cluster.nodes[0];
    log(&cluster, &mut Wallet::new(0), 1..=3);
    let id = json!([node.ask("eth_newFilter", json!([{"fromBlock": "0x0"}])).await]);
    assert_error(&node.error(ALL, id.clone()).await, -32005, "more than 2");
    for expected in [vec![1, 2], vec![3], vec![]] {
        assert_eq!(values(&poll(node, &id).await.unwrap()), expected);
    }
}

/// web3j begins so, and ends at any error.
#[tokio::test]
#[should_panic(expected = "known bug long-past-ends-web3j")]
async fn a_listener_that_first_asks_for_all_logs_gets_a_past_of_any_length() {
    let cluster = with_two_logs_a_query().await;
    let node = &cluster.nodes[0];
    log(&cluster, &mut Wallet::new(0), 1..=3);
    let id = json!([node.ask("eth_newFilter", json!([{"fromBlock": "0x0"}])).await]);
    let past = node.try_ask(ALL, id).await;
    past.iter().for_each(|logs| assert!([1, 2, 3].starts_with(&values(logs))));
    let is_too_long = past.is_err_and(|it| it.to_string().contains("more than 2"));
    assert!(!is_too_long, "known bug long-past-ends-web3j");
}

#[tokio::test]
async fn polls_go_on_from_the_answer_to_a_balancers_second_try() {
    let (cluster, mut wallet) = (Cluster::start(2).await, Wallet::new(0));
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{"fromBlock": "0x0"}])).await]);
    for ((value, node), attempt) in (1..).zip(&cluster.nodes).zip(["first", "again"]) {
        log(&cluster, &mut wallet, value..=value);
        let reply = balanced(node, "a", attempt, &call(1, ALL, id.clone())).await.1;
        assert_eq!(values(&reply["result"]), Vec::from_iter(1..=value));
    }
    log(&cluster, &mut wallet, 3..=3);
    assert_eq!(values(&poll(&cluster.nodes[0], &id).await.unwrap()), [3]);
}

/// viem makes a lost filter again from the block after its last event.
#[tokio::test]
async fn a_poll_ends_within_a_block_only_if_it_has_no_other() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let node = &cluster.nodes[0];
    let id = json!([node.ask("eth_newFilter", json!([{}])).await]);
    for _ in 0..2 {
        crate::pages::log_much(&cluster, &mut wallet, 20);
    }
    for _ in 0..2 {
        assert_eq!(poll(node, &id).await.unwrap().as_array().unwrap().len(), 20);
    }
}

impl Client {
    /// Sends each as a message, and reads nothing.
    async fn send_all(&mut self, messages: impl IntoIterator<Item = Value>) {
        for message in messages {
            self.0.feed(Message::text(message.to_string())).await.unwrap();
        }
        self.0.flush().await.unwrap();
    }

    /// The values of the logs in answers and notifications, as they come, until it has had `last`.
    async fn hear_until(&mut self, last: u64) -> Vec<u64> {
        let mut heard = Vec::new();
        while !heard.contains(&last) {
            let message = self.next().await;
            for part in message.as_array().unwrap_or(&vec![message.clone()]) {
                match (&part["result"], &part["params"]["result"]) {
                    (logs @ Value::Array(_), _) => heard.extend(values(logs)),
                    (_, log @ Value::Object(_)) => heard.extend(values(&json!([log]))),
                    _ => {}
                }
            }
        }
        heard
    }
}

fn query(id: usize, filter: &Value) -> Value {
    call(id, "eth_getLogs", json!([filter]))
}

fn subscribe(id: usize, filter: &Value) -> Value {
    call(id, "eth_subscribe", json!(["logs", filter]))
}

#[tokio::test]
async fn a_subscription_is_silent_until_the_query_that_it_goes_on_from_is_answered() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let mut client = Client::connect(&cluster.nodes[0]).await;
    log(&cluster, &mut wallet, 1..=1);
    // This holds the query's answer up, for the second that it waits for its block.
    let slow = call(3, "eth_getBlockByNumber", json!(["0x9", false]));
    let past = query(1, &json!({"fromBlock": "0x0"}));
    client.send_all([json!([past, slow]), subscribe(2, &json!({}))]).await;
    let pay = async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        log(&cluster, &mut wallet, 2..=2);
    };
    assert_eq!(tokio::join!(client.hear_until(2), pay).0, [1, 2]);
}

#[tokio::test]
async fn a_subscription_from_a_past_block_gives_each_event_once_whether_or_not_its_client_queries()
{
    let filter = json!({"fromBlock": "0x2"});
    let (past, new) = (query(1, &filter), subscribe(2, &filter));
    for messages in [
        vec![new.clone()],
        vec![new.clone(), past.clone()],
        vec![past.clone(), new.clone()],
        vec![json!([past, new])],
        vec![json!([new, past])],
    ] {
        // The longer past is too much for the query.
        for last in [3, 5] {
            let (cluster, mut wallet) = (with_two_logs_a_query().await, Wallet::new(0));
            let mut client = Client::connect(&cluster.nodes[0]).await;
            log(&cluster, &mut wallet, 1..=last);
            client.send_all(messages.clone()).await;
            assert_eq!(client.hear_until(last).await, Vec::from_iter(2..=last), "{messages:?}");
            log(&cluster, &mut wallet, 9..=9);
            assert_eq!(client.hear_until(9).await, [9], "{messages:?}");
        }
    }
}

#[tokio::test]
async fn a_query_that_is_handled_just_after_its_clients_last_pong_is_still_joined() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let (mut client, filter) =
        (Client::connect(&cluster.nodes[0]).await, json!({"fromBlock": "0x1"}));
    log(&cluster, &mut wallet, 1..=2);
    client.send_all([subscribe(2, &filter)]).await;
    for _ in 0..2 {
        while !client.0.next().await.unwrap().unwrap().is_ping() {}
        client.0.flush().await.unwrap();
    }
    tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    client.send_all([query(1, &filter)]).await;
    assert_eq!(client.hear_until(2).await, [1, 2]);
    log(&cluster, &mut wallet, 3..=3);
    assert_eq!(client.hear_until(3).await, [3]);
}

#[tokio::test]
async fn a_subscription_may_start_further_back_than_a_subscriber_may_lag() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    log(&cluster, &mut wallet, 1..=300);
    (0..8_200).for_each(|_| drop(cluster.commit([])));
    let mut client = Client::connect(&cluster.nodes[0]).await;
    let filter = json!({"fromBlock": "earliest", "topics": [wallet.address.into_word()]});
    client.send_all([subscribe(1, &filter)]).await;
    assert_eq!(client.hear_until(300).await, Vec::from_iter(1..=300));
    log(&cluster, &mut wallet, 301..=301);
    assert_eq!(client.hear_until(301).await, [301]);
}

#[tokio::test]
async fn the_range_that_go_ethereums_client_sends_by_default_means_from_now_on() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let mut client = Client::connect(&cluster.nodes[0]).await;
    log(&cluster, &mut wallet, 1..=2);
    client.ask("eth_subscribe", json!(["logs", {"fromBlock": "0x0", "toBlock": "latest"}])).await;
    log(&cluster, &mut wallet, 3..=3);
    assert_eq!(client.hear_until(3).await, [3]);
}

#[tokio::test]
async fn a_listener_hears_all_that_follows_its_id_though_its_query_waits_for_the_node() {
    for past in [json!({"fromBlock": "0x0"}), json!({}), json!({"fromBlock": "finalized"})] {
        let (cluster, mut wallet) = (Cluster::start(2).await, Wallet::new(0));
        let mut client = Client::connect(&cluster.nodes[1]).await;
        cluster.script().leaderless = true;
        client.send_all([query(1, &past), subscribe(2, &json!({}))]).await;
        assert_eq!(client.next().await["id"], 2);
        log(&cluster, &mut wallet, 1..=3);
        cluster.script().leaderless = false;
        assert_eq!(client.hear_until(3).await, [1, 2, 3], "{past}");
        log(&cluster, &mut wallet, 4..=4);
        assert_eq!(client.hear_until(4).await, [4], "{past}");
    }
}

#[tokio::test]
async fn a_subscription_is_silent_until_each_query_that_may_be_its_own_is_answered() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let mut client = Client::connect(&cluster.nodes[0]).await;
    log(&cluster, &mut wallet, 1..=1);
    let past = |id| query(id, &json!({"fromBlock": "0x0"}));
    let slow = call(3, "eth_getBlockByNumber", json!(["0x9", false]));
    client.send_all([past(0), json!([past(1), slow]), subscribe(2, &json!({}))]).await;
    while client.next().await["id"] != 0 {}
    log(&cluster, &mut wallet, 2..=2);
    assert_eq!(client.hear_until(2).await, [1, 2]);
}

/// The same bytes come from a library that fetches its listener's past, and must not hear it twice.
#[tokio::test]
#[should_panic(expected = "known bug unrelated-query-takes-a-subscriptions-past")]
async fn a_subscription_has_its_past_though_another_user_of_its_socket_queries_the_same() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let (mut client, filter) =
        (Client::connect(&cluster.nodes[0]).await, json!({"fromBlock": "0x1"}));
    log(&cluster, &mut wallet, 1..=1);
    client.send_all([subscribe(1, &filter), query(2, &filter)]).await;
    while client.next().await["id"] != 2 {}
    log(&cluster, &mut wallet, 2..=2);
    let heard = client.hear_until(2).await;
    assert_eq!(heard, [1, 2], "known bug unrelated-query-takes-a-subscriptions-past");
}

/// web3.js passes its caller's `fromBlock` on as it is.
#[tokio::test]
async fn a_subscriptions_blocks_may_be_plain_numbers() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let mut client = Client::connect(&cluster.nodes[0]).await;
    log(&cluster, &mut wallet, 1..=3);
    client.send_all([subscribe(1, &json!({"fromBlock": 2, "toBlock": 9}))]).await;
    assert!(client.next().await["result"].is_string());
    assert_eq!(client.hear_until(3).await, [2, 3]);
}
