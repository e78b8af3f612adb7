//! What a payment costs the API's threads, with the cluster played by a timer.
//!
//! `cargo run --release -p forewarn-rpc --example api_costs [THREADS]`. The floor is a server that reads the same
//! requests and writes as many bytes back, and does nothing else. Each figure is the best of many
//! short rounds, which a busy machine disturbs least.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{B256, hex};
use bytes::Bytes;
use forewarn_ledger::testing::{TestChain, Wallet};
use forewarn_ledger::{Ledger, Options};
use forewarn_rpc::{Answer, Arrival, Backend, Batch, Limits, PeerHandler, Role, Status};
use forewarn_types::{NodeId, Refusal};
use futures::future::{BoxFuture, join_all, pending};
use futures::{FutureExt, SinkExt, StreamExt, stream};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio_tungstenite::connect_async;
use tokio_tungstenite::tungstenite::Message;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PAYMENTS: usize = 6_400;
const BLOCK_PAYMENTS: usize = 200;
const BLOCK_INTERVAL: Duration = Duration::from_millis(4);
/// Payments in flight: 8,000 a second that wait 25 ms each.
const IN_FLIGHT: usize = 200;
const ROUNDS: usize = 10;

/// Every payment is in the chain already, and is answered at the next tick.
struct Cluster {
    ledger: Ledger,
    /// By the end of its signature.
    submitted: HashMap<[u8; 8], Answer>,
    waiting: Mutex<Vec<(oneshot::Sender<Answer>, [u8; 8])>>,
}

impl Backend for Cluster {
    fn ledger(&self) -> Option<Ledger> {
        Some(self.ledger.clone())
    }

    fn status(&self) -> Status {
        Status { role: Role::Leader, leader: Some(0), ..Status::default() }
    }

    fn time_ms(&self) -> Option<u64> {
        Some(u64::MAX)
    }

    fn submit(
        &self,
        raw: Bytes,
        _: Option<Batch>,
        _: Arrival,
        timeout: Duration,
    ) -> BoxFuture<'static, Answer> {
        if !self.submitted.contains_key(raw.last_chunk().unwrap()) {
            return std::future::ready(Err(forewarn_rpc::SubmitError::Refused(
                Refusal::Overloaded,
            )))
            .boxed();
        }
        let (sender, verdict) = oneshot::channel();
        self.waiting.lock().push((sender, *raw.last_chunk().unwrap()));
        tokio::time::timeout(timeout, verdict).map(|verdict| verdict.unwrap().unwrap()).boxed()
    }

    fn answered(&self) -> u64 {
        0
    }

    fn leader_head(&self) -> BoxFuture<'static, Option<u64>> {
        std::future::ready(Some(self.ledger.head_number())).boxed()
    }

    fn send_to_peer(&self, _: NodeId, _: Bytes) -> bool {
        false
    }

    fn on_peer_message(&self, _: PeerHandler) {}
}

fn main() {
    forewarn_rpc::install_metrics();
    let mut chain = TestChain::new([], Options { blocks_bytes: 192 << 20, ..TestChain::OPTIONS });
    let (mut wallet, mut submitted, mut payments) = (Wallet::new(0), HashMap::new(), Vec::new());
    for _ in 0..PAYMENTS / BLOCK_PAYMENTS {
        let block =
            chain.commit((0..BLOCK_PAYMENTS as u64).map(|at| wallet.register(at, wallet.nonce)));
        for (index, it) in block.transactions.iter().enumerate() {
            let verdict = Ok((block.clone(), index));
            submitted.insert(*it.raw.last_chunk().unwrap(), verdict);
            payments.push((hex::encode_prefixed(&it.raw), it.hash));
        }
    }
    let cluster =
        Arc::new(Cluster { ledger: chain.ledger.clone(), submitted, waiting: Mutex::default() });
    let ticking = cluster.clone();
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(BLOCK_INTERVAL);
            let waiting = std::mem::take(&mut *ticking.waiting.lock());
            for (sender, end) in waiting {
                let _ = sender.send(ticking.submitted[&end].clone());
            }
        }
    });

    let threads = std::env::args().nth(1).map_or(1, |threads| threads.parse().unwrap());
    let mut server = Builder::new_multi_thread();
    let server = server.worker_threads(threads).thread_name("api").enable_all().build().unwrap();
    let [api, bare] = [(); 2].map(|()| server.block_on(TcpListener::bind("127.0.0.1:0")).unwrap());
    let addresses = [&api, &bare].map(|listener| listener.local_addr().unwrap());
    server.spawn(forewarn_rpc::serve(api, cluster, Limits::default(), async {}, pending()));
    server.spawn(serve_bare(bare));

    let call =
        |method, param| json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": [param]});
    let sync = |(raw, _): &(String, B256)| call("eth_sendRawTransactionSync", json!(raw));
    let plain = |(raw, _): &(String, B256)| call("eth_sendRawTransaction", json!(raw));
    let receipt = |hash: B256| call("eth_getTransactionReceipt", json!(hash));
    let looked_up = |it: &(String, B256)| [receipt(!it.1), sync(it), receipt(it.1), receipt(it.1)];
    let batches = |size| payments.chunks(size).map(|all| all.iter().map(sync).collect()).collect();
    println!("µs of CPU a payment                    API   floor");
    for (name, requests, connections) in [
        ("one call in a request", payments.iter().map(sync).collect::<Vec<Value>>(), IN_FLIGHT),
        ("the same, and three look-ups", payments.iter().flat_map(looked_up).collect(), IN_FLIGHT),
        ("the plain call", payments.iter().map(plain).collect(), IN_FLIGHT),
        ("batches of 16", batches(16), 40),
        ("batches of 100", batches(100), 8),
    ] {
        let [api, floor] = measure(addresses, &requests, connections);
        println!("{name:36}{api:6.1}{floor:8.1}");
    }
    // Every other call is refused at once, as at twice the cluster's capacity.
    let halves = payments.iter().enumerate().map(|(at, it)| match at % 2 {
        0 => sync(it),
        _ => call("eth_sendRawTransactionSync", json!(format!("{}00", it.0))),
    });
    for (name, calls) in [
        ("one WebSocket", payments.iter().map(sync).collect::<Vec<_>>()),
        ("the same, with half refused", halves.collect()),
    ] {
        println!("{name:36}{:6.1}", measure_socket(addresses[0], &calls));
    }
}

#[tokio::main(flavor = "current_thread")]
async fn measure_socket(address: SocketAddr, calls: &[Value]) -> f64 {
    let (mut output, mut input) = connect_async(format!("ws://{address}")).await.unwrap().0.split();
    let messages: Vec<_> = calls.iter().map(|call| Message::text(call.to_string())).collect();
    let mut best = f64::MAX;
    for _ in 0..ROUNDS {
        let (before, mut all) = (cpu_ns(), stream::iter(messages.iter().cloned().map(Ok)));
        let (sent, replies) =
            tokio::join!(output.send_all(&mut all), input.by_ref().take(calls.len()).count());
        assert!(sent.is_ok() && replies == calls.len());
        best = best.min((cpu_ns() - before) / 1e3 / calls.len() as f64);
    }
    best
}

fn cpu_ns() -> f64 {
    let threads = std::fs::read_dir("/proc/self/task").unwrap().filter_map(|thread| {
        let read = |file| std::fs::read_to_string(thread.as_ref().ok()?.path().join(file)).ok();
        read("comm").filter(|name| name == "api\n")?;
        read("schedstat")?.split(' ').next()?.parse::<f64>().ok()
    });
    threads.sum()
}

fn measure(addresses: [SocketAddr; 2], calls: &[Value], connections: usize) -> [f64; 2] {
    let client = Builder::new_current_thread().enable_all().build().unwrap();
    let connect = |address| {
        join_all((0..connections).map(|_| TcpStream::connect(address)).collect::<Vec<_>>())
    };
    let mut streams = addresses.map(|address| client.block_on(connect(address)));
    // The path tells the bare server how much the API answered.
    let post = |call: &Value, reply_bytes: usize| {
        let body = call.to_string();
        format!(
            "POST /{reply_bytes:07} HTTP/1.1\r\nhost: node\r\ncontent-type: application/json\r\ncontent-length: {:07}\r\n\r\n{body}",
            body.len()
        )
    };
    let mut requests: Vec<_> = calls.iter().map(|call| post(call, 0)).collect();
    let mut best = [f64::MAX; 2];
    for round in 0..2 * ROUNDS {
        let (side, before) = (round % 2, cpu_ns());
        let shares = streams[side].iter_mut().zip(requests.chunks(requests.len() / connections));
        let asks = shares.map(|(stream, share)| ask(stream.as_mut().unwrap(), share, side == 0));
        let sizes = client.block_on(join_all(asks)).concat();
        best[side] = best[side].min((cpu_ns() - before) / 1e3 / PAYMENTS as f64);
        if round == 0 {
            requests = calls.iter().zip(sizes).map(|(call, bytes)| post(call, bytes)).collect();
        }
    }
    best
}

/// The size of each reply's body.
async fn ask(stream: &mut TcpStream, requests: &[String], checked: bool) -> Vec<usize> {
    let (mut sizes, mut reply) = (Vec::new(), Vec::with_capacity(4 << 10));
    for request in requests {
        stream.write_all(request.as_bytes()).await.unwrap();
        let body = read_message(stream, &mut reply).await.unwrap();
        let count = |text: &[u8], word| memchr::memmem::find_iter(text, word).count();
        assert!(!checked || count(body, "\"result\"") == count(request.as_bytes(), "\"method\""));
        sizes.push(body.len());
    }
    sizes
}

async fn read_message<'a>(stream: &mut TcpStream, text: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    text.clear();
    loop {
        stream.read_buf(text).await.ok().filter(|&bytes| bytes > 0)?;
        let Some(end) = memchr::memmem::find(text, b"\r\n\r\n") else { continue };
        let head = str::from_utf8(&text[..end]).unwrap();
        let length =
            head.split_once("content-length: ")?.1.lines().next()?.parse::<usize>().ok()?;
        if text.len() == end + 4 + length {
            return Some(&text[end + 4..]);
        }
    }
}

async fn serve_bare(listener: TcpListener) {
    while let Ok((mut stream, _)) = listener.accept().await {
        tokio::spawn(async move {
            let (mut request, mut reply) = (Vec::with_capacity(4 << 10), Vec::new());
            stream.set_nodelay(true).unwrap();
            while read_message(&mut stream, &mut request).await.is_some() {
                let length = &request[6..13];
                let bytes: usize = str::from_utf8(length).unwrap().parse().unwrap();
                let head = [b"HTTP/1.1 200 OK\r\ncontent-length: ", length, b"\r\n\r\n"].concat();
                reply.resize(reply.len().max(head.len() + bytes), b' ');
                reply[..head.len()].copy_from_slice(&head);
                stream.write_all(&reply[..head.len() + bytes]).await.unwrap();
            }
        });
    }
}
