//! Keys, roles, quotas, owners, origins and balancers.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use forewarn_cluster::ClientRole::{self, Monitor, Pay, Read};
use forewarn_cluster::{AccessChange, Command, KeyHash, Terms};
use forewarn_ledger::testing::{REGISTER, Wallet};
use forewarn_rpc::Limits;
use futures::{SinkExt, StreamExt};
use reqwest::RequestBuilder;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Barrier;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::connect_async;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;

use crate::cluster::{Cluster, Node, PATIENT, assert_error, call, eventually, hex, quantity};
use crate::websocket::Client;

async fn closed(nodes: usize) -> Cluster {
    let cluster = Cluster::start(nodes).await;
    cluster.order(close());
    cluster
}

fn close() -> Command {
    Command::SetAccess(AccessChange { is_closed: Some(true), ..AccessChange::default() })
}

fn terms(roles: &[ClientRole], quotas: [u32; 2]) -> Terms {
    let [payments_per_second, reads_per_second] = quotas.map(NonZeroU32::new);
    Terms { roles: roles.iter().copied().collect(), payments_per_second, reads_per_second }
}

/// Returns its key. A quota of 0 is none.
fn add(cluster: &Cluster, name: &str, roles: &[ClientRole], quotas: [u32; 2]) -> String {
    let key = format!("fwk_{:032x}", rand::random::<u128>());
    cluster.order(Command::AddClient(
        name.into(),
        KeyHash::of(key.as_bytes()),
        terms(roles, quotas),
    ));
    key
}

fn post(node: &Node, key: &str, body: &Value) -> RequestBuilder {
    node.http.post(node.url(&format!("/{key}"))).json(body)
}

async fn reply(request: RequestBuilder) -> Value {
    request.send().await.unwrap().json().await.unwrap()
}

async fn status(request: RequestBuilder) -> u16 {
    request.send().await.unwrap().status().as_u16()
}

async fn ask(node: &Node, key: &str, method: &str, params: Value) -> Value {
    reply(post(node, key, &call(1, method, params))).await
}

async fn socket(node: &Node, key: &str) -> Client {
    Client(connect_async(format!("ws://{}/{key}", node.address)).await.unwrap().0)
}

fn chain_id() -> Value {
    call(1, "eth_chainId", json!([]))
}

fn payments(wallet: &mut Wallet, count: usize) -> Value {
    (0..count)
        .map(|id| call(id, "eth_sendRawTransaction", json!([hex(wallet.register(1, 1))])))
        .collect()
}

/// How many of a batch's calls succeeded. They must be its first.
fn admitted(replies: &Value) -> usize {
    let replies = replies.as_array().unwrap();
    let count = replies.iter().take_while(|it| it["error"].is_null()).count();
    replies[count..].iter().for_each(|it| assert_error(&it["error"], -32005, "quota exceeded"));
    count
}

#[tokio::test]
async fn a_closed_cluster_takes_a_key_in_three_ways_and_shows_only_its_health_without() {
    let cluster = closed(1).await;
    let (node, key) = (&cluster.nodes[0], add(&cluster, "all", &ClientRole::ALL, [0, 0]));
    let ways = |key: &str| {
        let bare = || post(node, "", &chain_id());
        [post(node, key, &chain_id()), bare().bearer_auth(key), bare().basic_auth("any", Some(key))]
    };
    for request in ways(&key) {
        assert_eq!(reply(request).await["result"], "0x539");
    }
    for request in ways(&format!("{key}0")).into_iter().chain(ways("")) {
        let response = request.send().await.unwrap();
        assert!(response.status() == 401 && response.headers().contains_key("www-authenticate"));
        assert!(!response.text().await.unwrap().contains(&key));
    }
    for path in ["/", "/metrics", "/status.js", "/lookup.js"] {
        assert_eq!(node.get(path).await.status(), 401);
        assert_eq!(node.get(&format!("/{key}{path}")).await.status(), 200);
    }
    assert!(connect_async(format!("ws://{}", node.address)).await.is_err());
    assert_eq!(node.get("/health").await.status(), 200);
    let metrics = node.get(&format!("/{key}/metrics")).await.text().await.unwrap();
    assert!(
        metrics.contains("forewarn_client_calls_total{client=\"all\",method=\"eth_chainId\"} 3")
    );
    assert!(!metrics.contains("fwk_"));
}

#[tokio::test]
async fn each_role_has_its_own_methods() {
    let cluster = closed(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let keys = ClientRole::ALL.map(|role| (role, add(&cluster, role.name(), &[role], [0, 0])));
    let (from, hash) =
        (wallet.address, cluster.commit([wallet.register(1, 1)]).transactions[0].hash);
    let trial = json!({"from": from, "to": REGISTER, "gasPrice": "0x7"});
    for (roles, method, params) in [
        (&[Pay][..], "eth_sendRawTransactionSync", json!([hex(wallet.register(1, 2))])),
        (&[Pay], "eth_fillTransaction", json!([trial])),
        (&[Pay, Read], "eth_getTransactionReceipt", json!([hash])),
        (&[Pay, Read], "eth_getBlockByNumber", json!(["0x1", false])),
        (&[Pay, Read], "eth_estimateGas", json!([trial])),
        (&[Pay, Read], "eth_call", json!([trial, "latest"])),
        (&[Read], "eth_call", json!([{"from": from, "to": REGISTER}])),
        (&[Read], "eth_call", json!([trial, "0x1"])),
        (&[Read], "eth_estimateGas", json!([trial, "latest", {}])),
        (&[Read], "eth_getBlockByNumber", json!(["0x1", true])),
        (&[Read], "eth_getBalance", json!([from])),
        (&[Read], "eth_getLogs", json!([{}])),
        (&[Read], "eth_newPendingTransactionFilter", json!([])),
        (&[Read], "debug_traceTransaction", json!([hash])),
        (&[Read, Monitor], "forewarn_status", json!([])),
        (&[Monitor], "forewarn_report", json!([])),
    ] {
        for (role, key) in &keys {
            let answer = ask(node, key, method, params.clone()).await;
            match roles.contains(role) {
                true => assert!(!answer["result"].is_null(), "{method}: {answer}"),
                false if method == "eth_fillTransaction" => {
                    assert_error(&answer["error"], 3, "needs the role");
                }
                false => assert_error(&answer["error"], 4100, "needs the role"),
            }
        }
    }
    let payer = &keys[0].1;
    let block = &ask(node, payer, "eth_getBlockByNumber", json!(["0x1"])).await["result"];
    assert_eq!(
        (&block["transactions"], &block["transactionsWithheld"]),
        (&json!([]), &json!(true))
    );
    assert_eq!(node.get(&format!("/{payer}/metrics")).await.status(), 403);
    assert_error(
        &ask(node, payer, "forewarn_noteUsage", json!([])).await["error"],
        -32601,
        "not exist",
    );
    let mut socket = socket(node, payer).await;
    socket.0.send(call(1, "eth_subscribe", json!(["logs"])).to_string().into()).await.unwrap();
    assert_error(&socket.next().await["error"], 4100, "role read");
    assert!(socket.ask("eth_subscribe", json!(["newHeads"])).await.is_string());
}

#[tokio::test]
#[should_panic(expected = "known bug pay-reads-balances")]
async fn a_client_that_may_only_pay_learns_no_balance_of_another() {
    let (cluster, [own, other]) = (closed(1).await, [0, 1].map(|it| Wallet::new(it).address));
    let key = add(&cluster, "bank", &[Pay], [0, 0]);
    // Returns the other's balance.
    let code = format!("0x73{other:x}315f5260205ff3");
    let trial = json!([{"from": own, "input": code, "gasPrice": "0x7"}, "latest"]);
    let answer = ask(&cluster.nodes[0], &key, "eth_call", trial).await;
    let balance = format!("0x{:064x}", forewarn_ledger::testing::BALANCE);
    assert_ne!(answer["result"], balance, "known bug pay-reads-balances");
}

#[tokio::test]
async fn a_quota_counts_each_call_and_runs_none_that_it_refuses() {
    let cluster = closed(1).await;
    let (node, mut wallet, began) = (&cluster.nodes[0], Wallet::new(0), Instant::now());
    let key = add(&cluster, "bank", &[Pay], [5, 3]);
    let batch = payments(&mut wallet, 200);
    let replies = reply(post(node, &key, &batch)).await;
    let paid = admitted(&replies);
    assert!((5..=10 + 5 * began.elapsed().as_secs() as usize).contains(&paid), "{paid}");
    let nonce = ask(node, &key, "eth_getTransactionCount", json!([wallet.address])).await;
    assert_eq!(nonce["result"], format!("{paid:#x}"));

    sleep(Duration::from_millis(replies[paid]["error"]["data"]["retryAfterMs"].as_u64().unwrap()))
        .await;
    assert!(reply(post(node, &key, &batch[paid])).await["result"].is_string());

    let mut socket = socket(node, &key).await;
    let mut reads = vec![chain_id(); 200];
    reads.push(call(2, "eth_fillTransaction", json!([{"from": wallet.address}])));
    socket.0.send(json!(reads).to_string().into()).await.unwrap();
    let replies = socket.next().await;
    assert_error(&replies[199]["error"], -32005, "3 reads a second");
    assert_error(&replies[200]["error"], 3, "not filled in: quota exceeded");

    let second_try = reply(post(node, &key, &batch).header("forewarn-try", "again")).await;
    assert_error(&second_try[199]["error"], 4, "may still be applied");
}

#[tokio::test]
async fn what_a_client_uses_at_one_node_counts_at_the_others() {
    let cluster = closed(3).await;
    let [key, other] = ["one", "other"].map(|name| add(&cluster, name, &[Read], [0, 100]));
    let (batch, began, mut total) = (json!(vec![chain_id(); 100]), Instant::now(), 0);
    for node in cluster.nodes.iter().cycle() {
        total += admitted(&reply(post(node, &key, &batch)).await);
        if total >= 700 {
            break;
        }
    }
    // All three may have spent the last bucket at once. Counted apart, this would take 1.3 s.
    assert!(began.elapsed() > Duration::from_millis(3_900), "{:?}", began.elapsed());
    assert_eq!(admitted(&reply(post(&cluster.nodes[0], &other, &batch)).await), 100);
}

#[tokio::test]
async fn only_its_owner_finds_a_filter_through_any_node() {
    let cluster = closed(2).await;
    let [owner, other] = ["owner", "stranger"].map(|name| add(&cluster, name, &[Read], [0, 0]));
    let id =
        json!([ask(&cluster.nodes[0], &owner, "eth_newBlockFilter", json!([])).await["result"]]);
    let block = cluster.commit([]);
    for node in &cluster.nodes {
        assert_error(
            &ask(node, &other, "eth_getFilterChanges", id.clone()).await["error"],
            -32000,
            "not found",
        );
        assert_eq!(ask(node, &other, "eth_uninstallFilter", id.clone()).await["result"], false);
    }
    let poll = async || ask(&cluster.nodes[1], &owner, "eth_getFilterChanges", id.clone()).await;
    assert_eq!(poll().await["result"], json!([block.hash]));

    cluster.order(Command::RemoveClient("owner".into()));
    assert_eq!(status(post(&cluster.nodes[0], &owner, &chain_id())).await, 401);
    cluster.order(Command::AddClient(
        "owner".into(),
        KeyHash::of(owner.as_bytes()),
        terms(&[Read], [0, 0]),
    ));
    assert_error(&poll().await["error"], -32000, "not found");
}

#[tokio::test]
async fn a_socket_ends_with_its_clients_rights_and_outlasts_a_new_quota() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let [gone, lessened, kept] =
        ["gone", "lessened", "kept"].map(|name| add(&cluster, name, &[Pay, Read], [0, 0]));
    let (mut waiting, mut kept) = (socket(node, &gone).await, socket(node, &kept).await);
    cluster.script().gate = Some(Arc::new(Barrier::new(2)));
    waiting.0.send(payments(&mut Wallet::new(0), 1).to_string().into()).await.unwrap();
    eventually(async || cluster.script().last_timeout.is_some()).await;
    cluster.order(Command::ChangeClient("kept".into(), terms(&[Pay, Read], [9, 9])));
    for (key, order) in [
        (gone.as_str(), Command::RemoveClient("gone".into())),
        (&lessened, Command::ChangeClient("lessened".into(), terms(&[Pay], [0, 0]))),
        ("", close()),
    ] {
        let mut socket = socket(node, key).await;
        cluster.order(order);
        assert_eq!(socket.close_code().await, CloseCode::Policy);
    }
    // Its payment is never answered.
    assert!(timeout(PATIENT / 4, waiting.0.next()).await.unwrap().is_none_or(|it| it.is_err()));
    assert_eq!(kept.ask("eth_chainId", json!([])).await, "0x539");
}

#[tokio::test]
async fn only_named_origins_and_balancers_are_served() {
    let cluster = closed(1).await;
    let (node, key) = (&cluster.nodes[0], add(&cluster, "shop", &[Pay], [0, 0]));
    let with = |name, value: &str| post(node, &key, &chain_id()).header(name, value);
    let shop = "https://shop.example";
    assert_eq!(status(with("origin", shop)).await, 403);
    assert_eq!(status(with("origin", &node.url(""))).await, 200);
    assert_eq!(status(with("forewarn-try", "first")).await, 200);
    let name = |balancer: &str| {
        let (origins, balancers) = (Some(vec![shop.into()]), Some(vec![balancer.into()]));
        cluster.order(Command::SetAccess(AccessChange { is_closed: None, origins, balancers }));
    };
    name("127.0.1.0/24");
    let preflight =
        node.http.request(reqwest::Method::OPTIONS, node.url("/")).header("origin", shop);
    for request in [with("origin", shop), preflight.header("access-control-request-method", "POST")]
    {
        let response = request.send().await.unwrap();
        assert!(response.status().is_success());
        assert_eq!(response.headers()["access-control-allow-origin"], shop);
    }
    assert_eq!(status(with("origin", "https://shop.example.net")).await, 403);
    assert_error(&reply(with("forewarn-try", "first")).await["error"], 4100, "127.0.0.1 sends");
    assert_eq!(status(node.http.get(node.url("/health")).header("forewarn-time", "1")).await, 200);
    name("127.0.0.0/24");
    assert_eq!(status(with("forewarn-try", "first")).await, 200);
}

#[tokio::test]
async fn a_recovering_node_serves_its_monitor_and_sends_a_key_that_it_lacks_elsewhere() {
    let cluster = closed(1).await;
    let (node, key) = (&cluster.nodes[0], add(&cluster, "watch", &[Monitor], [0, 0]));
    let metrics = async |key: &str| node.get(&format!("{key}/metrics")).await.status();
    assert_eq!(metrics(&format!("/{key}")).await, 200);
    cluster.script().recovering = true;
    assert_eq!(metrics(&format!("/{key}")).await, 200);
    assert_eq!([metrics("").await, metrics("/fwk_new").await], [401, 503]);
}

#[tokio::test]
async fn a_sound_key_that_a_recovering_node_took_for_anonymous_is_not_told_that_it_has_ended() {
    let cluster = Cluster::start(1).await;
    cluster.script().recovering = true;
    cluster.order(close());
    let (node, key) = (&cluster.nodes[0], add(&cluster, "bank", &[Pay], [0, 0]));
    let body = payments(&mut Wallet::new(0), 1).to_string();
    let head = format!(
        "POST /{key} HTTP/1.1\r\nhost: node\r\nconnection: close\r\nexpect: 100-continue\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    stream.write_all(head.as_bytes()).await.unwrap();
    // It asks for the body once it has admitted the head.
    timeout(PATIENT, stream.peek(&mut [0])).await.unwrap().unwrap();
    cluster.script().recovering = false;
    assert_eq!(node.get("/metrics").await.status(), 401);
    stream.write_all(body.as_bytes()).await.unwrap();
    let mut reply = String::new();
    timeout(PATIENT, stream.read_to_string(&mut reply)).await.unwrap().unwrap();
    assert!(reply.contains("-32002") && reply.contains("recovering"), "{reply}");
}

#[tokio::test]
async fn a_recovering_node_refuses_no_role_that_it_may_not_have_heard_of() {
    let cluster = closed(1).await;
    let (node, key) = (&cluster.nodes[0], add(&cluster, "bank", &[Read], [0, 0]));
    assert_eq!(ask(node, &key, "eth_chainId", json!([])).await["result"], "0x539");
    cluster.script().recovering = true;
    cluster.order(Command::ChangeClient("bank".into(), terms(&[Pay, Read, Monitor], [0, 0])));
    let answer = reply(post(node, &key, &payments(&mut Wallet::new(0), 1))).await;
    assert_error(&answer[0]["error"], -32002, "recovering");
    assert_eq!(node.get(&format!("/{key}/metrics")).await.status(), 503);
}

/// The response to a request whose head is admitted before the node has applied what happens `meanwhile`.
async fn overtaken(node: &Node, key: &str, body: &Value, meanwhile: impl FnOnce()) -> String {
    let (body, mut response) = (body.to_string(), String::new());
    let head = format!(
        "POST /{key} HTTP/1.1\r\nhost: node\r\nconnection: close\r\nexpect: 100-continue\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    let mut stream = sent(node, head.as_bytes()).await;
    timeout(PATIENT, stream.peek(&mut [0])).await.unwrap().unwrap();
    meanwhile();
    assert_eq!(node.get("/metrics").await.status(), 401);
    stream.write_all(body.as_bytes()).await.unwrap();
    timeout(PATIENT, stream.read_to_string(&mut response)).await.unwrap().unwrap();
    response
}

/// web3.py asks for it after each payment, and asks again only after HTTP 503.
#[tokio::test]
async fn a_call_for_the_chains_id_that_outlasts_a_recovery_is_not_told_that_its_key_has_ended() {
    let cluster = Cluster::start(1).await;
    cluster.script().recovering = true;
    cluster.order(close());
    let (node, key) = (&cluster.nodes[0], add(&cluster, "bank", &[Pay], [0, 0]));
    let response = overtaken(node, &key, &chain_id(), || cluster.script().recovering = false).await;
    assert!(response.contains("HTTP/1.1 503") && response.contains("-32002"), "{response}");
}

#[tokio::test]
async fn a_payment_that_a_change_of_roles_overtakes_is_refused_for_good_only_by_the_new_ones() {
    let cluster = closed(1).await;
    let (node, key) = (&cluster.nodes[0], add(&cluster, "bank", &[Pay], [0, 0]));
    let payment = payments(&mut Wallet::new(0), 1);
    for (roles, code) in [(&[Pay, Read][..], -32002), (&[Read], 4100)] {
        let order = Command::ChangeClient("bank".into(), terms(roles, [0, 0]));
        let response = overtaken(node, &key, &payment, || cluster.order(order)).await;
        assert!(response.contains(&format!("\"code\":{code},")), "{response}");
    }
    assert_eq!(cluster.script().last_timeout, None, "a payment was taken");
}

#[tokio::test]
async fn a_storm_with_no_quota_is_slowed_and_never_refused_while_another_client_pays_and_reads() {
    let (cluster, mut wallet) = (closed(1).await, Wallet::new(0));
    let [storm, bank] = ["storm", "bank"].map(|name| add(&cluster, name, &ClientRole::ALL, [0, 0]));
    let (node, reads) = (&cluster.nodes[0], Value::from(vec![chain_id(); 1_000]));
    let storm = futures::future::join_all((0..8).map(async |_| {
        loop {
            assert_eq!(admitted(&reply(post(node, &storm, &reads)).await), 1_000);
        }
    }));
    let is_slowed = async || {
        let metrics = node.get(&format!("/{bank}/metrics")).await.text().await.unwrap();
        !metrics.contains("forewarn_rpc_read_level 0\n")
    };
    let beside = async {
        loop {
            let (was_slowed, query) = (is_slowed().await, json!([{"order": "desc", "limit": 1}]));
            let paid = reply(post(node, &bank, &payments(&mut wallet, 1))).await;
            let page = ask(node, &bank, "forewarn_getLogs", query).await;
            assert_eq!(page["result"]["logs"][0].get("transactionHash"), Some(&paid[0]["result"]));
            if was_slowed {
                break;
            }
        }
    };
    assert!(!is_slowed().await);
    tokio::select! {
        _ = storm => unreachable!(),
        ended = timeout(PATIENT, beside) => ended.unwrap(),
    }
    eventually(async || !is_slowed().await).await;
}

#[tokio::test]
async fn statements_and_their_feed_need_the_role_read_and_count_as_reads() {
    let cluster = closed(1).await;
    let (node, payer) = (&cluster.nodes[0], add(&cluster, "payer", &[Pay], [0, 0]));
    let calls = json!([
        call(0, "forewarn_getTransfers", json!([{"account": REGISTER}])),
        call(1, "forewarn_getLogs", json!([{}])),
        call(2, "eth_getTransactionBySenderAndNonce", json!([REGISTER, "0x0"])),
        call(3, "forewarn_getBlockByTime", json!([0])),
    ]);
    for refused in reply(post(node, &payer, &calls)).await.as_array().unwrap() {
        assert_error(&refused["error"], 4100, "needs the role read");
    }
    let feed = json!(["transfers", {"account": REGISTER}]);
    assert_error(&socket(node, &payer).await.ask("eth_subscribe", feed).await, 4100, "role read");
    let reader = add(&cluster, "reader", &[Read], [0, 1]);
    assert_eq!(admitted(&reply(post(node, &reader, &calls)).await), 1);
}

#[tokio::test]
async fn a_second_try_that_is_no_longer_admitted_has_an_unknown_outcome() {
    let cluster = closed(1).await;
    let (node, body) = (&cluster.nodes[0], payments(&mut Wallet::new(0), 1));
    let key = add(&cluster, "payer", &[Pay], [0, 0]);
    let balancers = Some(["192.0.2.1/32".parse().unwrap()].into());
    cluster.order(Command::SetAccess(AccessChange { balancers, ..AccessChange::default() }));
    for (key, refusal) in [("", 401), ("fwk_removed", 401), (&key, 403)] {
        let send = |attempt| post(node, key, &body).header("forewarn-try", attempt);
        assert_eq!(status(send("first")).await, refusal);
        assert_error(&reply(send("again")).await["error"], 4, "do not sign again");
    }
}

/// Makes filters until it is refused, and returns them.
async fn all_filters(node: &Node, key: &str) -> Vec<Value> {
    let batch = Value::from_iter((0..1000).map(|id| call(id, "eth_newBlockFilter", json!([]))));
    let mut ids = Vec::new();
    loop {
        let replies = reply(post(node, key, &batch)).await;
        ids.extend(replies.as_array().unwrap().iter().filter_map(|it| it.get("result")).cloned());
        if replies.to_string().contains("too many filters") {
            return ids;
        }
    }
}

#[tokio::test]
async fn a_clients_filters_count_against_it_after_a_restart() {
    let mut cluster = closed(2).await;
    let key = add(&cluster, "indexer", &[Read], [0, 0]);
    assert_eq!(all_filters(&cluster.nodes[0], &key).await.len(), 16_384);
    cluster.nodes[0].stop().await.unwrap().unwrap();
    cluster.nodes[0] = cluster.run(0, Limits::default(), async {}).await;
    assert_eq!(all_filters(&cluster.nodes[0], &key).await.len(), 0);
}

#[tokio::test]
async fn polls_of_a_dead_nodes_filters_leave_room_for_other_polls_and_for_fills() {
    let mut cluster = closed(3).await;
    let [indexer, bank] = ["indexer", "bank"].map(|it| add(&cluster, it, &[Pay, Read], [0, 0]));
    let dead = all_filters(&cluster.nodes[2], &indexer).await;
    let own = ask(&cluster.nodes[0], &bank, "eth_newBlockFilter", json!([])).await["result"].take();
    cluster.nodes[2].stop().await.unwrap().unwrap();
    let (node, from) = (&cluster.nodes[1], Wallet::new(0).address);
    let polls = dead.chunks(1000).take(5).map(|ids| {
        let batch = ids.iter().map(|id| call(1, "eth_getFilterChanges", json!([id]))).collect();
        reply(post(node, &indexer, &batch))
    });
    let others = async {
        for value in 1u64.. {
            let fixed = json!({"from": from, "to": from, "value": quantity(value), "gas": "0x5208", "gasPrice": "0x7"});
            for (method, argument) in
                [("eth_getFilterChanges", &own), ("eth_fillTransaction", &fixed)]
            {
                assert_eq!(ask(node, &bank, method, json!([argument])).await["error"], Value::Null);
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        _ = futures::future::join_all(polls) => {}
        () = others => {}
    }
}

/// A connection that has sent as much of `bytes` as the node will read.
async fn sent(node: &Node, bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    let _ = timeout(Duration::from_secs(2), stream.write_all(bytes)).await;
    stream
}

#[tokio::test]
async fn bodies_with_no_key_take_no_memory() {
    let cluster = closed(1).await;
    let (node, key) = (&cluster.nodes[0], add(&cluster, "bank", &[Pay], [0, 0]));
    let mut held = Vec::new();
    for start in ["GET /health", "OPTIONS /"].repeat(35) {
        let head = format!("{start} HTTP/1.1\r\nhost: a\r\ncontent-length: 4000001\r\n\r\n");
        held.push(sent(node, &[head.as_bytes(), &vec![0; 4_000_000]].concat()).await);
    }
    let large = chain_id().to_string() + &" ".repeat(4_000_000);
    let post = || reply(node.http.post(node.url(&format!("/{key}"))).body(large.clone()));
    for reply in futures::future::join_all([(); 8].map(|()| post())).await {
        assert_eq!(reply["error"], Value::Null);
    }
}

#[tokio::test]
async fn one_clients_pipelines_leave_room_for_another() {
    let cluster = closed(1).await;
    let [greedy, bank] = ["greedy", "bank"].map(|it| add(&cluster, it, &[Pay], [0, 0]));
    let node = &cluster.nodes[0];
    let request = |body: String| {
        format!(
            "POST /{greedy} HTTP/1.1\r\nhost: a\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        )
    };
    // No payment is ever answered.
    cluster.script().gate = Some(Arc::new(Barrier::new(1000)));
    let pipeline = request(payments(&mut Wallet::new(0), 1).to_string())
        + &request(chain_id().to_string()).repeat(1000);
    let mut held = Vec::new();
    for _ in 0..400 {
        held.push(sent(node, pipeline.as_bytes()).await);
        assert_eq!(reply(post(node, &bank, &chain_id())).await["error"], Value::Null);
    }
}

async fn closed_with_eight_connections() -> Cluster {
    let cluster = Cluster::with(1, Limits { connections_max: 8, ..Limits::default() }).await;
    cluster.order(close());
    cluster
}

#[tokio::test]
async fn connections_that_have_shown_no_key_give_way_to_one_that_has() {
    let cluster = closed_with_eight_connections().await;
    let (node, key) = (&cluster.nodes[0], add(&cluster, "bank", &[Pay], [0, 0]));
    let (mut first, mut held) = (socket(node, &key).await, Vec::new());
    for text in ["", "GET /health HTTP/1.1\r\nhost: a\r\n\r\n", "GET / HTTP/1.1\r\nhost: a\r\n\r\n"]
    {
        for _ in 0..8 {
            held.push(sent(node, text.as_bytes()).await);
        }
        assert_eq!(socket(node, &key).await.ask("eth_chainId", json!([])).await, "0x539");
    }
    assert_eq!(first.ask("eth_chainId", json!([])).await, "0x539");
}

#[tokio::test]
async fn one_client_leaves_another_a_connection() {
    let cluster = closed_with_eight_connections().await;
    let [greedy, bank] = ["greedy", "bank"].map(|it| add(&cluster, it, &[Pay], [0, 0]));
    let (node, mut held) = (&cluster.nodes[0], Vec::new());
    for _ in 0..8 {
        held.push(connect_async(format!("ws://{}/{greedy}", node.address)).await);
    }
    let reply = reply(post(node, &bank, &chain_id())).await.to_string();
    assert!(!reply.contains("too many connections"), "{reply}");
}

#[tokio::test]
async fn on_an_open_cluster_one_address_leaves_another_a_connection() {
    let cluster = Cluster::with(1, Limits { connections_max: 8, ..Limits::default() }).await;
    let (node, mut held) = (&cluster.nodes[0], Vec::new());
    for _ in 0..8 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.9:0".parse().unwrap()).unwrap();
        held.push(socket.connect(node.address).await.unwrap());
    }
    assert_eq!(reply(post(node, "", &chain_id())).await["result"], "0x539");
}

#[tokio::test]
async fn a_stranger_that_lingers_after_its_last_reply_still_gives_way() {
    let cluster = closed_with_eight_connections().await;
    let (node, key) = (&cluster.nodes[0], add(&cluster, "bank", &[Pay], [0, 0]));
    let mut held = Vec::new();
    for _ in 0..8 {
        let stream =
            sent(node, b"GET /health HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n").await;
        stream.peek(&mut [0]).await.unwrap();
        held.push(stream);
    }
    assert_eq!(reply(post(node, &key, &chain_id())).await["result"], "0x539");
}

#[tokio::test]
async fn unfinished_heads_give_way_when_they_hold_much_memory() {
    let (cluster, mut held) = (closed(1).await, Vec::new());
    let head = format!("GET /health HTTP/1.1\r\nhost: {}", "a".repeat(16_000));
    for _ in 0..7_000 {
        held.push(sent(&cluster.nodes[0], head.as_bytes()).await);
    }
    // One that is left until it stalls gets an answer.
    assert_eq!(timeout(PATIENT, held[0].peek(&mut [0])).await.unwrap().unwrap_or(0), 0);
}

#[tokio::test]
async fn a_read_that_waits_for_its_node_to_catch_up_heeds_the_orders_that_it_applies_meanwhile() {
    let (cluster, mut wallet) = (closed(2).await, Wallet::new(0));
    let change = |roles| Command::ChangeClient("changed".into(), terms(roles, [0; 2]));
    let [removed, changed] = ["removed", "changed"].map(|it| add(&cluster, it, &[Read], [0; 2]));
    for (key, order, is_served) in [
        (&removed, Command::RemoveClient("removed".into()), false),
        (&changed, change(&[Read, Pay]), true),
        (&changed, change(&[Monitor]), false),
    ] {
        cluster.hold(1, true);
        cluster.commit([wallet.register(1, 1)]);
        let read =
            ask(&cluster.nodes[1], key, "eth_getBalance", json!([wallet.address, "pending"]));
        let release = async {
            sleep(Duration::from_millis(200)).await;
            cluster.order(order);
            cluster.hold(1, false);
        };
        let (answer, ()) = tokio::join!(read, release);
        assert_eq!(answer["result"].is_string(), is_served, "{answer}");
        assert!(is_served || answer["error"]["code"] == 4100, "{answer}");
    }
}

#[tokio::test]
async fn a_poll_that_is_refused_after_its_wait_takes_no_changes() {
    let (cluster, mut wallet) = (closed(2).await, Wallet::new(0));
    let change = |role| Command::ChangeClient("app".into(), terms(&[role], [0; 2]));
    let key = add(&cluster, "app", &[Read], [0; 2]);
    for method in ["eth_getFilterChanges", "eth_getFilterLogs"] {
        let id =
            json!([ask(&cluster.nodes[1], &key, "eth_newFilter", json!([{}])).await["result"]]);
        cluster.hold(1, true);
        cluster.commit([wallet.register(1, 1)]);
        let release = async {
            sleep(Duration::from_millis(200)).await;
            cluster.order(change(Monitor));
            cluster.hold(1, false);
        };
        let (answer, ()) = tokio::join!(ask(&cluster.nodes[1], &key, method, id.clone()), release);
        assert_eq!(answer["error"]["code"], 4100, "{answer}");
        cluster.order(change(Read));
        let answer = ask(&cluster.nodes[1], &key, "eth_getFilterChanges", id).await;
        assert_eq!(answer["result"].as_array().map(Vec::len), Some(1), "{method}: {answer}");
    }
}
