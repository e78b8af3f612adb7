//! Heavy but legitimate reads, as indexers and explorers make, to see what they cost payments.
//!
//! Each reader is a connection that sends its next request as soon as it has the last one's reply.
//! Replies are counted, not checked.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use alloy_primitives::{B256, U64};
use anyhow::Result;
use rand::random_range;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::client::{Client, Endpoint, batch_body};
use crate::wallets::Wallets;

const IDLE_POLL: Duration = Duration::from_millis(20);
/// How often a reader sends each request that it prepares, so that it costs little itself.
const REPEATS: usize = 4;
const BATCH_CALLS: usize = 1_000;
/// Stores a word at 200,000, and calls itself.
const FRAMES_CODE: &str = "0x5f62030d40525f5f5f5f5f305af100";
/// Counts up, and stores each number under itself, while it has more than 60,000 gas.
const TRANSIENT_CODE: &str = "0x5f5b60010180805d61ea605a1160015700";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Read {
    /// Every log of 100 blocks.
    Logs,
    /// 16 blocks in a batch, with their transactions and receipts.
    Blocks,
    /// A whole block's call traces.
    Traces,
    /// An eth_call that burns 16 million gas.
    Calls,
    /// 1,000 balances in a batch, at an old block.
    History,
    /// 1,000 recent receipts in a batch.
    Receipts,
    /// An eth_call with a megabyte of input.
    Uploads,
    /// 200 eth_calls in a batch, that each call themselves as deep as they can, with 200 KB a frame.
    Frames,
    /// 200 eth_calls in a batch, that each fill transient storage.
    Transient,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Target {
    Follower,
    Leader,
    All,
}

/// Requests, of which a batch is one. It counts as refused if its first call is.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Tally {
    pub answered: u64,
    pub refused: u64,
    pub bytes: u64,
}

impl Read {
    pub fn name(self) -> &'static str {
        match self {
            Self::Logs => "logs",
            Self::Blocks => "blocks",
            Self::Traces => "traces",
            Self::Calls => "calls",
            Self::History => "history",
            Self::Receipts => "receipts",
            Self::Uploads => "uploads",
            Self::Frames => "frames",
            Self::Transient => "transient",
        }
    }

    fn body(self, client: &mut Client, wallets: &Wallets) -> Result<String> {
        let head = client.head()?;
        let any_block = || random_range(head.min(1)..=head);
        let (block, nobody) = (U64::from(any_block()), format!("0x{:040x}", 0xdead));
        let calls: Vec<(&str, Value)> = match self {
            Self::Logs => {
                let from = block.saturating_sub(U64::from(99));
                vec![("eth_getLogs", json!([{"fromBlock": from, "toBlock": block}]))]
            }
            Self::Blocks => (0..16)
                .map(|_| U64::from(any_block()))
                .flat_map(|block| {
                    let whole = ("eth_getBlockByNumber", json!([block, true]));
                    [whole, ("eth_getBlockReceipts", json!([block]))]
                })
                .collect(),
            Self::Traces => {
                vec![("debug_traceBlockByNumber", json!([block, {"tracer": "callTracer"}]))]
            }
            Self::Calls => {
                // Loops while it has more than 255 gas.
                let code = json!({&nobody: {"code": "0x5b60ff5a115f57"}});
                vec![("eth_call", json!([{"to": nobody, "gas": "0xf42400"}, "latest", code]))]
            }
            Self::Frames | Self::Transient => {
                let code = if self == Self::Frames { FRAMES_CODE } else { TRANSIENT_CODE };
                let call = json!([{"to": nobody}, "latest", {&nobody: {"code": code}}]);
                vec![("eth_call", call); 200]
            }
            Self::History => (0..BATCH_CALLS)
                .map(|_| wallets.address(random_range(0..wallets.count())))
                .map(|wallet| ("eth_getBalance", json!([wallet, block])))
                .collect(),
            Self::Receipts => (recent_hashes(client, head)?.into_iter())
                .map(|hash| ("eth_getTransactionReceipt", json!([hash])))
                .collect(),
            Self::Uploads => {
                let input = format!("0x{}", "00".repeat(1 << 20));
                vec![("eth_call", json!([{"to": nobody, "input": input}, "latest"]))]
            }
        };
        Ok(batch_body(&calls))
    }
}

fn recent_hashes(client: &mut Client, head: u64) -> Result<Vec<B256>> {
    #[derive(Deserialize)]
    struct Block {
        transactions: Vec<B256>,
    }
    let block: Block = client.call("eth_getBlockByNumber", json!([U64::from(head), false]))?;
    Ok(block.transactions.into_iter().cycle().take(BATCH_CALLS).collect())
}

#[derive(Default)]
struct Shared {
    read: Option<Read>,
    tallies: BTreeMap<&'static str, Tally>,
}

/// The threads end when this is dropped.
pub(crate) struct Readers {
    shared: Arc<Mutex<Shared>>,
    threads: Vec<JoinHandle<()>>,
}

impl Readers {
    /// One reader for each endpoint. They are idle until [`Self::send`].
    pub fn start(endpoints: impl Iterator<Item = Endpoint>, wallets: &Arc<Wallets>) -> Self {
        let shared = Arc::new(Mutex::new(Shared::default()));
        let threads = endpoints.map(|endpoint| {
            let (shared, wallets) = (Arc::downgrade(&shared), wallets.clone());
            thread::spawn(move || {
                // Real readers are on other machines, and take no core from the ledger.
                // SAFETY: the call takes only integers.
                unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, 19) };
                let mut client = Client::new(&endpoint);
                while let Some(read) = shared.upgrade().map(|it| lock(&it).read) {
                    let Some(read) = read else {
                        thread::sleep(IDLE_POLL);
                        continue;
                    };
                    let body = read.body(&mut client, &wallets).unwrap_or_default();
                    for _ in 0..REPEATS {
                        let reply = client.post(&body).unwrap_or_default();
                        let Some(shared) = shared.upgrade() else { return };
                        if !lock(&shared).count(read, &reply) {
                            break;
                        }
                    }
                }
            })
        });
        Self { threads: threads.collect(), shared }
    }

    pub fn send(&self, read: Option<Read>) {
        lock(&self.shared).read = read;
    }

    /// By each kind's name.
    pub fn finish(self) -> BTreeMap<&'static str, Tally> {
        let tallies = lock(&self.shared).tallies.clone();
        drop(self.shared);
        self.threads.into_iter().for_each(|it| it.join().expect("a reader does not panic"));
        tallies
    }
}

impl Shared {
    /// Says whether `read` is still wanted.
    fn count(&mut self, read: Read, reply: &[u8]) -> bool {
        let tally = self.tallies.entry(read.name()).or_default();
        let answered =
            String::from_utf8_lossy(&reply[..reply.len().min(64)]).contains("\"result\"");
        *if answered { &mut tally.answered } else { &mut tally.refused } += 1;
        tally.bytes += reply.len() as u64;
        self.read == Some(read)
    }
}

fn lock(shared: &Mutex<Shared>) -> std::sync::MutexGuard<'_, Shared> {
    shared.lock().expect("a reader does not panic")
}
