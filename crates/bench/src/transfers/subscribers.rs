//! Wallets that subscribe to their own transfers. One whose socket ends goes on from its cursor at the next node.

use std::collections::HashMap;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use alloy_primitives::{Address, U64, U128};
use anyhow::{Context, Result, bail};
use futures::{SinkExt, StreamExt};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::client_async;
use tokio_tungstenite::tungstenite::Message;

use super::{Row, Transfer, Truth, percentiles};
use crate::check::Wrong;
use crate::client::{Endpoint, RpcError};

const SOCKET_SUBSCRIPTIONS: usize = 16;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long after the load a socket may stay silent, while it is owed transfers.
const PATIENCE: Duration = Duration::from_secs(60);

/// The transfers of some span, and how long after their blocks' times they were heard.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Heard {
    pub per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl fmt::Display for Heard {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { per_second, p50_ms, p99_ms } = self;
        write!(
            out,
            "{per_second:.0} transfers/s; ms after their blocks: p50 {p50_ms:.1}, p99 {p99_ms:.1}"
        )
    }
}

struct Wallet {
    account: Address,
    cursor: Option<String>,
    rows: Vec<Row>,
}

struct Socket {
    wallets: Vec<Wallet>,
    first_block: u64,
    lags: Vec<(Instant, Duration)>,
    /// After the load, what each wallet should have heard.
    owed: watch::Receiver<Option<Truth>>,
    active_at: Instant,
}

pub(crate) struct Subscribers {
    pub accounts: Vec<Address>,
    runtime: Runtime,
    owed: watch::Sender<Option<Truth>>,
    sockets: Vec<JoinHandle<Socket>>,
    lags: Vec<(Instant, Duration)>,
}

impl Subscribers {
    /// The sockets begin at `nodes`, and move on through `all`.
    pub fn start(
        accounts: Vec<Address>,
        nodes: &[Endpoint],
        all: &[Endpoint],
        first_block: u64,
    ) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let owed = watch::Sender::new(None);
        let shares = accounts.chunks(SOCKET_SUBSCRIPTIONS).zip(nodes.iter().cycle());
        let sockets = Vec::from_iter(shares.map(|(accounts, node)| {
            let wallets =
                accounts.iter().map(|&account| Wallet { account, cursor: None, rows: Vec::new() });
            let (owed, active_at) = (owed.subscribe(), Instant::now());
            let socket = Socket {
                wallets: wallets.collect(),
                first_block,
                lags: Vec::new(),
                owed,
                active_at,
            };
            runtime.spawn(socket.run(node.clone(), all.to_vec()))
        }));
        Ok(Self { accounts, runtime, owed, sockets, lags: Vec::new() })
    }

    /// Waits for each wallet to hear as much as `truth`, which ends with `last_block`.
    pub(super) fn check(
        &mut self,
        truth: &Truth,
        last_block: u64,
        wrong: &mut Wrong,
    ) -> Result<()> {
        self.owed.send_replace(Some(truth.clone()));
        for socket in self.sockets.drain(..) {
            let Socket { wallets, lags, .. } = self.runtime.block_on(socket)?;
            self.lags.extend(lags);
            for Wallet { account, rows, .. } in wallets {
                if rows.iter().filter(|row| row.block <= last_block).ne(&truth[&account]) {
                    let (heard, made) = (rows.len(), truth[&account].len());
                    wrong.add(format!("{account} heard {heard} transfers that are not its {made}"));
                }
            }
        }
        Ok(())
    }

    /// After the check.
    pub fn heard(&self, span: Range<Instant>) -> Heard {
        let lags = self.lags.iter().filter(|(at, _)| span.contains(at));
        let per_second = lags.clone().count() as f64 / (span.end - span.start).as_secs_f64();
        let [p50_ms, p99_ms] = percentiles(lags.map(|(_, lag)| lag.as_secs_f64() * 1e3));
        Heard { per_second, p50_ms, p99_ms }
    }
}

impl Socket {
    async fn run(mut self, mut node: Endpoint, all: Vec<Endpoint>) -> Self {
        while self.goes_on() && self.listen(&node).await.is_err() {
            sleep(RETRY_PAUSE).await;
            node = all[rand::random_range(0..all.len())].clone();
        }
        self
    }

    fn goes_on(&mut self) -> bool {
        let Some(truth) = &*self.owed.borrow() else {
            self.active_at = Instant::now();
            return true;
        };
        self.active_at.elapsed() < PATIENCE
            && self.wallets.iter().any(|it| it.rows.len() < truth[&it.account].len())
    }

    async fn listen(&mut self, node: &Endpoint) -> Result<()> {
        #[derive(Deserialize)]
        struct Incoming {
            id: Option<usize>,
            result: Option<U128>,
            error: Option<RpcError>,
            params: Option<Notification>,
        }
        #[derive(Deserialize)]
        struct Notification {
            subscription: U128,
            result: Marked,
        }
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Marked {
            #[serde(flatten)]
            transfer: Transfer,
            block_timestamp_millis: U64,
            cursor: String,
        }
        let opening = client_async(node.handshake()?, TcpStream::connect(node.address).await?);
        let (mut socket, _) = timeout(PATIENCE, opening).await??;
        for (id, Wallet { account, cursor, .. }) in self.wallets.iter().enumerate() {
            let filter = json!({"account": account, "fromBlock": U64::from(self.first_block), "cursor": cursor});
            let params = json!(["transfers", filter]);
            let call =
                json!({"jsonrpc": "2.0", "id": id, "method": "eth_subscribe", "params": params});
            socket.send(Message::text(call.to_string())).await?;
        }
        let mut places = HashMap::new();
        while self.goes_on() {
            let Ok(message) = timeout(RETRY_PAUSE, socket.next()).await else { continue };
            let Message::Text(text) = message.context("the socket is closed")?? else { continue };
            match serde_json::from_str(&text)? {
                Incoming { params: Some(Notification { subscription, result }), .. } => {
                    let wallet =
                        places.get(&subscription).and_then(|&at: &usize| self.wallets.get_mut(at));
                    let wallet = wallet.context("no such subscription was made")?;
                    wallet.rows.push(result.transfer.row());
                    (wallet.cursor, self.active_at) = (Some(result.cursor), Instant::now());
                    let made =
                        UNIX_EPOCH + Duration::from_millis(result.block_timestamp_millis.to());
                    let lag = SystemTime::now().duration_since(made).unwrap_or_default();
                    self.lags.extend(self.active_at.checked_sub(lag).map(|made| (made, lag)));
                }
                Incoming { id: Some(at), result: Some(id), .. } => _ = places.insert(id, at),
                Incoming { error, .. } => bail!("{error:?}"),
            }
        }
        Ok(())
    }
}
