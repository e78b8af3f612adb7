//! What subscriptions and filters allocate, beside what the budget counts for them. This counts its whole process's
//! allocations, so it has one to itself.

#[allow(dead_code)]
#[path = "api/cluster.rs"]
mod cluster;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::{Address, U256};
use forewarn_ledger::testing::Wallet;
use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async};

use self::cluster::{Cluster, Node, call};

/// For the buffers of both ends of each connection, and whatever else the node does meanwhile.
const UNCOUNTED_MAX: usize = 4 << 20;

static ALLOCATED: AtomicUsize = AtomicUsize::new(0);

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: it only passes each call on.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.fetch_add(layout.size(), Relaxed);
        // SAFETY: the caller's promises hold.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the caller's promises hold.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// The bytes that are allocated, and those that the budget holds.
async fn measure(node: &Node) -> [usize; 2] {
    let metrics = node.get("/metrics").await.text().await.unwrap();
    let held = metrics.lines().find_map(|it| it.strip_prefix("forewarn_rpc_held_bytes "));
    [ALLOCATED.load(Relaxed), held.unwrap().parse().unwrap()]
}

async fn assert_counted(node: &Node, what: &str, before: [usize; 2]) {
    let after = measure(node).await;
    let [allocated, held] = [0, 1].map(|at| after[at].saturating_sub(before[at]));
    let figures = format!("{what} take {} KiB, and count for {}", allocated >> 10, held >> 10);
    eprintln!("{figures}");
    assert!(allocated > UNCOUNTED_MAX, "too few to show anything: {figures}");
    assert!(allocated < held + UNCOUNTED_MAX, "{figures}");
}

async fn next(socket: &mut WebSocketStream<MaybeTlsStream<TcpStream>>) -> Value {
    loop {
        if let Message::Text(text) = socket.next().await.unwrap().unwrap() {
            return serde_json::from_str(&text).unwrap();
        }
    }
}

#[tokio::test]
async fn subscriptions_and_filters_allocate_no_more_than_they_count_for() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let mut numbers = 1u64..;
    let mut accounts =
        || Vec::from_iter(numbers.by_ref().take(1000).map(|it| format!("0x{it:040x}")));

    // A connection may have 128.
    let mut sockets = Vec::new();
    for _ in 0..4 {
        sockets.push(connect_async(format!("ws://{}", node.address)).await.unwrap().0);
    }
    let before = measure(node).await;
    let payee = Address::repeat_byte(0xee);
    for turn in 0..125 {
        for socket in &mut sockets {
            let mut accounts = accounts();
            accounts[0] = payee.to_string();
            let subscribe = call(1, "eth_subscribe", json!(["transfers", {"account": accounts}]));
            socket.send(Message::text(subscribe.to_string())).await.unwrap();
            let reply = next(socket).await;
            assert!(reply["result"].is_string(), "{reply}");
        }
        // A node that has no new block for long ends its subscriptions.
        if turn % 5 == 0 {
            cluster.commit([]);
        }
    }
    // A thread of low priority files each one after its reply. Only an event shows that it has.
    cluster.commit([Wallet::new(0).sign(payee.into(), U256::ONE, &[])]);
    for socket in &mut sockets {
        for _ in 0..125 {
            assert_eq!(next(socket).await["method"], "eth_subscription");
        }
    }
    assert_counted(node, "subscriptions", before).await;

    // Those have used up this client's room there.
    let other = Cluster::start(1).await;
    let node = &other.nodes[0];
    let before = measure(node).await;
    for _ in 0..250 {
        assert!(node.ask("eth_newFilter", json!([{"address": accounts()}])).await.is_string());
    }
    assert_counted(node, "filters", before).await;
}
