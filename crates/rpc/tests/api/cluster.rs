//! Nodes that share a chain, whose lag, leader and verdicts the test decides.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{hex, keccak256};
use bytes::Bytes;
use forewarn_block::Block;
use forewarn_cluster::{Command, Order, Orderer};
use forewarn_ledger::testing::TestChain;
use forewarn_ledger::{Ledger, Options};
use forewarn_rpc::{
    Answer, Arrival, Backend, Batch, Limits, PeerHandler, Role, Status, SubmitError,
};
use forewarn_types::alarm::{Alarm, Audience, Board};
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, LogId, NodeId, Payload};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard, RwLock};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::{Barrier, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

/// Long enough that no test depends on how fast the machine is.
pub const PATIENT: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub nodes: Vec<Node>,
    shared: Arc<Shared>,
}

struct Shared {
    chains: Mutex<Chains>,
    ledgers: Vec<Ledger>,
    handlers: Vec<RwLock<Option<PeerHandler>>>,
    script: Mutex<Script>,
}

struct Chains {
    blocks: Vec<Vec<Bytes>>,
    /// Each node's chain, and whether it is held back.
    nodes: Vec<(TestChain, bool)>,
}

#[derive(Default)]
pub struct Script {
    /// What every submission gets, instead of a block.
    pub verdict: Option<SubmitError>,
    /// Each submission takes so much of the server's thread.
    pub submit_time: Duration,
    pub submissions: usize,
    pub is_overrun: bool,
    /// Submissions wait here before they are answered.
    pub barrier: Option<Arc<Barrier>>,
    /// Submissions wait here before they are decided.
    pub gate: Option<Arc<Barrier>>,
    /// The node with this id leads.
    pub term: NodeId,
    /// Stops the clocks.
    pub time_ms: Option<u64>,
    pub last_timeout: Option<Duration>,
    pub last_arrival: Option<std::time::Instant>,
    pub leaderless: bool,
    pub unlinked: bool,
    pub only_unlinked: Vec<NodeId>,
    pub behind: bool,
    pub recovering: bool,
    pub away: bool,
    pub only_recovering: Option<NodeId>,
    pub partitioned: bool,
    pub removed: Vec<NodeId>,
    /// These are no members, so each has its filters alone.
    pub replicas: Vec<NodeId>,
    /// Nothing passes between these and the others, unknown to both.
    pub cut_off: Vec<NodeId>,
    /// The same for each of these pairs.
    pub broken: Vec<[NodeId; 2]>,
    /// The share of messages that are lost, and again that of those which come late.
    pub loss: f64,
    /// What this node sends to others is lost on the way, unknown to it.
    pub muted: Option<NodeId>,
    /// So many messages between nodes meet a full queue, and so does any over this size.
    pub refused_messages: usize,
    pub message_bytes_max: Option<usize>,
    /// Those that have been delivered.
    pub messages: usize,
    /// The nodes that have been offered a copy of a filter.
    pub spread_to: HashSet<NodeId>,
    /// Such offers are lost, from the first node of each pair to the second.
    pub lost_spreads: Vec<[NodeId; 2]>,
    /// A filter's later records do not reach this node.
    pub unwritten: Option<NodeId>,
    pub lag: u64,
    /// The newest block that any node has answered from.
    pub answered: u64,
    pub alarms: Vec<Alarm>,
    pub wrong_block: Option<u64>,
    /// By the last node that stopped, for the next that starts.
    pub left_filters: Option<Vec<u8>>,
    /// The run that each node has noted for each handover.
    pub arbitrated: HashMap<(NodeId, u64), u64>,
    /// How long that takes.
    pub sync_time: Duration,
}

pub struct Node {
    pub address: SocketAddr,
    pub http: reqwest::Client,
    server: Option<(oneshot::Sender<()>, JoinHandle<std::io::Result<()>>)>,
}

impl Cluster {
    /// The first node's.
    pub fn ledger(&self) -> &Ledger {
        &self.shared.ledgers[0]
    }

    pub fn ledger_of(&self, node: usize) -> &Ledger {
        &self.shared.ledgers[node]
    }

    pub async fn start(nodes: usize) -> Self {
        Self::with(nodes, Limits { latest_wait: PATIENT, ..Limits::default() }).await
    }

    pub async fn with(nodes: usize, limits: Limits) -> Self {
        Self::with_options(nodes, limits, TestChain::OPTIONS).await
    }

    pub async fn with_options(nodes: usize, limits: Limits, options: Options) -> Self {
        forewarn_rpc::install_metrics();
        let chains: Vec<_> =
            (0..nodes).map(|_| (TestChain::new([], options.clone()), false)).collect();
        let shared = Arc::new(Shared {
            ledgers: chains.iter().map(|(chain, _)| chain.ledger.clone()).collect(),
            handlers: chains.iter().map(|_| RwLock::default()).collect(),
            chains: Mutex::new(Chains { blocks: Vec::new(), nodes: chains }),
            script: Mutex::default(),
        });
        let mut cluster = Self { nodes: Vec::new(), shared };
        for id in 0..nodes as NodeId {
            cluster.nodes.push(cluster.run(id, limits.clone(), async {}).await);
        }
        cluster
    }

    /// Starts a node's server, which takes clients once `opening` completes.
    pub async fn run(
        &self,
        id: NodeId,
        limits: Limits,
        opening: impl Future<Output = ()> + Send + 'static,
    ) -> Node {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (stop, stopped) = oneshot::channel();
        let backend = Arc::new(Member { id, shared: self.shared.clone() });
        let server = forewarn_rpc::serve(listener, backend, limits, opening, stopped.map(drop));
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        Node { address, http, server: Some((stop, tokio::spawn(server))) }
    }

    pub fn script(&self) -> MutexGuard<'_, Script> {
        self.shared.script.lock()
    }

    /// Commits a block on every node that is not held back.
    pub fn commit(&self, transactions: impl IntoIterator<Item = Bytes>) -> Arc<Block> {
        self.shared.commit(transactions.into_iter().collect())
    }

    /// See [`TestChain::archive`]. The cluster must have one node.
    pub fn archive(&self, wait: impl Fn() + Send + Sync + 'static) {
        self.shared.chains.lock().nodes[0].0.log.set_segment_bytes(1);
        (0..2).for_each(|_| drop(self.commit([])));
        self.shared.chains.lock().nodes[0].0.archive(wait);
    }

    /// Commits an operator's order on every node.
    pub fn order(&self, command: Command) {
        let order = Order { by: Orderer::Operator, at_ms: 0, command }.to_bytes();
        for (chain, _) in &mut self.shared.chains.lock().nodes {
            let id = LogId { term: 1, index: chain.ledger.position().index + 1 };
            chain.commit_entries(&[Entry { id, payload: Payload::Command(order.clone()) }]);
        }
    }

    /// Holds a node back, or lets it catch up. Node 0 leads, so only blocks that are to be given up pass it by.
    pub fn hold(&self, node: usize, held: bool) {
        let mut chains = self.shared.chains.lock();
        chains.nodes[node].1 = held;
        chains.catch_up();
    }

    /// A forced start: the blocks that node 0 lacks are given up, and `lost`, which had them, stays held back.
    pub fn give_up_blocks_of(&self, lost: usize) {
        let mut chains = self.shared.chains.lock();
        chains.blocks.truncate(self.shared.ledgers[0].head_number() as usize);
        (chains.nodes[0].1, chains.nodes[lost].1) = (false, true);
    }
}

impl Shared {
    fn commit(&self, transactions: Vec<Bytes>) -> Arc<Block> {
        let mut chains = self.chains.lock();
        chains.blocks.push(transactions);
        chains.catch_up();
        self.ledgers[0].head()
    }
}

impl Chains {
    fn catch_up(&mut self) {
        for (chain, _) in self.nodes.iter_mut().filter(|(_, held)| !held) {
            for block in &self.blocks[chain.ledger.head_number() as usize..] {
                chain.commit(block.iter().cloned());
            }
        }
    }
}

struct Member {
    id: NodeId,
    shared: Arc<Shared>,
}

impl Backend for Member {
    fn ledger(&self) -> Option<Ledger> {
        let script = self.shared.script.lock();
        let serving = !script.recovering && script.only_recovering != Some(self.id);
        serving.then(|| self.shared.ledgers[usize::from(self.id)].clone())
    }

    fn wrong_block(&self) -> Option<u64> {
        self.shared.script.lock().wrong_block
    }

    fn status(&self) -> Status {
        let script = self.shared.script.lock();
        let alarms = Board::default().update(7, script.alarms.clone(), Audience::Client);
        Status {
            role: match () {
                _ if script.recovering || script.away => Role::Recovering,
                _ if !script.leaderless && script.term == self.id => Role::Leader,
                _ => Role::Follower,
            },
            term: script.term.into(),
            head: self.shared.ledgers[usize::from(self.id)].head_number(),
            id: self.id,
            leader: (!script.leaderless).then_some(script.term),
            lag: script.lag,
            is_away: script.away,
            alarm: alarms.text(|_| true),
            alarms,
            is_unlinked: script.unlinked || script.only_unlinked.contains(&self.id),
            is_behind: script.behind,
            ..Status::default()
        }
    }

    fn time_ms(&self) -> Option<u64> {
        self.shared.script.lock().time_ms.or(Some(forewarn_types::Moment::now().wall_ms))
    }

    fn submit(
        &self,
        raw: Bytes,
        _: Option<Batch>,
        arrived: Arrival,
        timeout: Duration,
    ) -> BoxFuture<'static, Answer> {
        let mut script = self.shared.script.lock();
        (script.last_timeout, script.last_arrival) = (Some(timeout), Some(arrived.earliest));
        script.submissions += 1;
        std::thread::sleep(script.submit_time);
        let (shared, verdict) = (self.shared.clone(), script.verdict.clone());
        let decide = move || {
            let hash = keccak256(&raw);
            let original = shared.ledgers[0].recent_transaction(hash);
            let include = || original.unwrap_or_else(|| (shared.commit(vec![raw]), 0));
            verdict.map_or_else(|| Ok(include()), Err)
        };
        let decided = match script.gate.clone() {
            Some(gate) => async move { gate.wait().await }.map(|_| decide()).boxed(),
            None => std::future::ready(decide()).boxed(),
        };
        let barrier = script.barrier.clone();
        Box::pin(async move {
            let result = decided.await;
            if let Some(barrier) = barrier {
                barrier.wait().await;
            }
            result
        })
    }

    fn note_overrun(&self) {
        self.shared.script.lock().is_overrun = true;
    }

    fn answered(&self) -> u64 {
        self.shared.script.lock().answered
    }

    fn leader_head(&self) -> BoxFuture<'static, Option<u64>> {
        let led = !self.shared.script.lock().leaderless;
        std::future::ready(led.then(|| self.shared.ledgers[0].head_number())).boxed()
    }

    fn members(&self) -> Vec<NodeId> {
        let is_member =
            |id: &_| self.has_peer(*id) && !self.shared.script.lock().replicas.contains(id);
        (0..self.shared.ledgers.len() as NodeId).filter(is_member).collect()
    }

    fn has_peer(&self, id: NodeId) -> bool {
        !self.shared.script.lock().removed.contains(&id)
    }

    fn has_removed(&self, id: NodeId) -> bool {
        !self.has_peer(id)
    }

    fn send_to_peer(&self, to: NodeId, message: Bytes) -> bool {
        let mut script = self.shared.script.lock();
        let is_cut = script.cut_off.contains(&self.id) != script.cut_off.contains(&to)
            || script.broken.iter().any(|it| it.contains(&self.id) && it.contains(&to));
        if script.muted == Some(self.id) || is_cut || rand::random_bool(script.loss) {
            return true;
        }
        if rand::random_bool(script.loss) {
            let late = Self { id: self.id, shared: self.shared.clone() };
            let delay = sleep(Duration::from_millis(rand::random_range(0..1500)));
            tokio::spawn(delay.map(move |()| late.send_to_peer(to, message)));
            return true;
        }
        let is_full = script.refused_messages > 0
            || script.message_bytes_max.is_some_and(|bytes| message.len() > bytes);
        let linked = !script.partitioned && !is_full;
        script.refused_messages = script.refused_messages.saturating_sub(1);
        script.messages += usize::from(linked);
        let is_spread = String::from_utf8_lossy(&message).contains("Spread");
        let is_unwritten =
            script.unwritten == Some(to) && String::from_utf8_lossy(&message).contains("Write");
        if is_unwritten || is_spread && script.lost_spreads.contains(&[self.id, to]) {
            return true;
        }
        script.spread_to.extend(Some(to).filter(|_| is_spread && linked));
        drop(script);
        let handler = self.shared.handlers.get(usize::from(to)).filter(|_| linked);
        handler.and_then(|it| it.read().as_ref().map(|it| it(self.id, message))).is_some()
    }

    fn on_peer_message(&self, handler: PeerHandler) {
        *self.shared.handlers[usize::from(self.id)].write() = Some(handler);
    }

    fn leave_filters(&self, filters: &[u8]) {
        self.shared.script.lock().left_filters = Some(filters.into());
    }

    fn take_filters(&self) -> Option<Vec<u8>> {
        self.shared.script.lock().left_filters.take()
    }

    fn arbitrate_filters(&self, handover: u64, run: u64) -> std::io::Result<bool> {
        let sync_time = self.shared.script.lock().sync_time;
        std::thread::sleep(sync_time);
        Ok(*self.shared.script.lock().arbitrated.entry((self.id, handover)).or_insert(run) == run)
    }
}

pub async fn eventually(condition: impl AsyncFn() -> bool) {
    let waiting = async {
        while !condition().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENT, waiting).await.unwrap();
}

pub fn call(id: usize, method: &str, params: Value) -> Value {
    json!({"jsonrpc": "2.0", "id": id, "method": method, "params": params})
}

pub fn hex(bytes: impl AsRef<[u8]>) -> String {
    hex::encode_prefixed(bytes)
}

pub fn quantity(number: impl Into<u128>) -> Value {
    json!(format!("{:#x}", number.into()))
}

#[track_caller]
pub fn assert_error(error: &Value, code: i64, words: &str) {
    assert_eq!(error["code"], code, "{error}");
    assert!(error["message"].as_str().unwrap().contains(words), "{error}");
}

impl Node {
    pub fn url(&self, path: &str) -> String {
        format!("http://{}{path}", self.address)
    }

    pub async fn post(&self, body: impl ToString) -> reqwest::Response {
        self.http.post(self.url("/")).body(body.to_string()).send().await.unwrap()
    }

    pub async fn get(&self, path: &str) -> reqwest::Response {
        self.http.get(self.url(path)).send().await.unwrap()
    }

    pub async fn exchange(&self, body: impl ToString) -> Value {
        self.post(body).await.json().await.unwrap()
    }

    pub async fn try_ask(&self, method: &str, params: Value) -> Result<Value, Value> {
        let reply = self.exchange(call(1, method, params)).await;
        reply.get("result").cloned().ok_or_else(|| reply["error"].clone())
    }

    pub async fn ask(&self, method: &str, params: Value) -> Value {
        self.try_ask(method, params).await.unwrap_or_else(|error| panic!("{method}: {error}"))
    }

    pub async fn error(&self, method: &str, params: Value) -> Value {
        self.try_ask(method, params).await.expect_err(method)
    }

    /// Begins a graceful stop, and returns the server's task.
    pub fn stop(&mut self) -> JoinHandle<std::io::Result<()>> {
        self.server.take().unwrap().1
    }
}
