//! The record of a fault run: all that clients sent and got back, and what was done to the nodes.
//!
//! A file of JSON Lines, one [`Event`] each, written when its answer came or its deed was done.
//! Times are microseconds on the recorder's one monotonic clock.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;
use std::time::{Instant, SystemTime};

use alloy_primitives::{Address, B256};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub(super) const VERSION: u32 = 2;

/// Numbers the transactions of one record.
pub(super) type TransactionId = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Event {
    Opening(Opening),
    Signed(Signed),
    Sent(Sent),
    LookedUp(LookedUp),
    Status(Status),
    Read(Read),
    Feed(Feed),
    Logs(Logs),
    Called(Called),
    Estimated(Estimated),
    Traced(Traced),
    Batch(Batch),
    Walk(Walk),
    Failed(Failed),
    Knocked(Knocked),
    Restored(Restored),
    /// A block of the chain as it stood at the end.
    Block(Block),
    /// One node's whole state at the end.
    Closing(Read),
    Fault {
        at: u64,
        kind: String,
        nodes: Vec<usize>,
        held_ms: u64,
    },
    /// A node got SIGSTOP, by whichever kind of fault.
    Paused {
        at: u64,
        node: usize,
        held_ms: u64,
    },
    /// A node got SIGKILL at the start of that time, and its process had ended by the end.
    Killed {
        during: Range<u64>,
        node: usize,
    },
    /// Every node serves again.
    Whole {
        at: u64,
    },
    /// By a node's log, a link broke or the lead moved between these times. A starved machine does that too.
    Shaken {
        after: u64,
        by: u64,
    },
    /// Somebody else does the faults, so the record shows none.
    Unwatched,
    /// A run of an operator's command failed, though it was not interrupted.
    Declined {
        during: Range<u64>,
        command: String,
    },
    /// The rules became these at some moment of that time.
    Ruled {
        during: Range<u64>,
        rules: Rules,
    },
    /// A guest's key was ended at some moment of that time.
    Dismissed {
        during: Range<u64>,
        guest: usize,
    },
    /// A new process of this node began no sooner than `at`.
    Started {
        at: u64,
        node: usize,
    },
    /// A run of this node caught up between these times, by its log. It may have restarted by itself.
    CaughtUp {
        after: u64,
        by: u64,
        node: usize,
    },
    /// A node that had caught up restarted in place.
    Restarted {
        at: u64,
        node: usize,
        cause: Option<Cause>,
    },
    /// A node stopped by itself, or did not come back when it could have.
    Outage {
        at: u64,
        what: String,
    },
    /// The outcome of `forewarn replay` or `forewarn verify`. `flipped`: we damaged its files, which
    /// are then only verified.
    Audited {
        node: usize,
        flipped: bool,
        complaint: Option<String>,
    },
}

/// Why the manual lets a node restart in place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Cause {
    /// By an operator's command.
    Ordered,
    /// We flipped its bits, or it has a planted bug.
    Damaged,
    /// Only an archive or a peer's state can bring it up to date.
    LeftBehind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Rules {
    pub base_fee: u128,
    /// The one wallet that may not send.
    pub barred: Option<usize>,
}

/// The recorder's own corner of the chain, which nobody else touches, once it is funded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Opening {
    pub version: u32,
    pub seed: u64,
    /// The Unix time at which the recorder's clock read zero.
    pub began_ms: Option<u64>,
    pub block: u64,
    pub gas_price: u128,
    /// The contract of [`Action::Sweep`]. It starts with no money and no storage.
    pub lockers: Address,
    /// Each starts at nonce zero, with this balance.
    pub wallets: Vec<(Address, u128)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Signed {
    pub id: TransactionId,
    pub hash: B256,
    pub wallet: usize,
    pub nonce: u64,
    pub value: u128,
    pub action: Action,
    pub deadline_ms: Option<u64>,
    /// Its gas limit, if that is a node's estimate, and no other payment can change what it needs.
    pub estimate: Option<u64>,
}

impl Signed {
    pub fn gas_limit(&self) -> u64 {
        self.estimate.unwrap_or(self.action.gas_limit(self.deadline_ms))
    }
}

/// An answered `forewarn_transactionStatus`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Status {
    pub id: TransactionId,
    pub span: Span,
    pub fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "lowercase")]
pub(super) enum Fate {
    Applied,
    Superseded,
    Expired,
    Pending,
    Unknown,
}

impl Fate {
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Pending | Self::Unknown)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Action {
    Pay {
        to: usize,
    },
    /// Adds the value to locker `from`, and empties that into locker `to`. It logs and returns what
    /// moved and what `to` then holds. The log's topic is `to`.
    Sweep {
        from: u64,
        to: u64,
    },
}

impl Action {
    pub fn gas_limit(self, deadline_ms: Option<u64>) -> u64 {
        let own = match self {
            Self::Pay { .. } => 21_000,
            Self::Sweep { .. } => 100_000,
        };
        own + deadline_ms.map_or(0, |_| 4_300)
    }
}

/// Whom a request went to, a time before it left, and one after its answer came or was given up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Span {
    pub node: usize,
    pub start: u64,
    pub end: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sent {
    pub id: TransactionId,
    pub span: Span,
    pub answer: Answer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Answer {
    Receipt(Receipt),
    /// From `eth_sendRawTransaction`.
    Hash(B256),
    /// Error 4, marked as a duplicate, and the hash in its data.
    Duplicate(Option<B256>),
    Error {
        code: i64,
        message: String,
    },
    Silence,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Receipt {
    pub hash: B256,
    pub block: u64,
    pub block_hash: B256,
    pub index: u64,
    pub succeeded: bool,
    pub gas: u64,
    pub logged: Vec<u128>,
}

/// An answered `eth_getTransactionReceipt`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct LookedUp {
    pub id: TransactionId,
    pub span: Span,
    pub receipt: Option<Receipt>,
}

/// An answered batch of reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Read {
    pub span: Span,
    /// The number and hash of the block that was asked for, or that `latest` named. None for
    /// `pending`.
    pub block: Option<(u64, B256)>,
    pub latest: bool,
    pub values: Vec<(Item, u128)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Item {
    Balance(usize),
    Nonce(usize),
    Locker(u64),
    /// The contract's own balance.
    Deposits,
}

/// The whole life of one subscription or filter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Feed {
    /// The request that made it.
    pub opened: Span,
    pub is_filter: bool,
    pub wanted: Wanted,
    /// Each notification, or each poll that had a result.
    pub deliveries: Vec<(Span, Vec<Shown>)>,
    pub end: End,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum End {
    /// The client left at this time, and had heard of no end.
    Left(u64),
    /// The connection ended, or a poll's reply was lost.
    Cut,
    /// The filter's own node answered this poll with `filter not found`.
    NotFound(Span),
}

/// A client's way through a statement or a feed, by its cursors. Each step may be at another node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Walk {
    pub wanted: Wanted,
    /// Its `fromBlock`.
    pub first: u64,
    pub way: Way,
    pub pages: Vec<Page>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Way {
    Ascending,
    Descending,
    /// Ascending, and on past the end, by pages and subscriptions.
    Following,
}

/// A page, or all that one subscription gave.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Page {
    pub span: Span,
    pub shown: Vec<Shown>,
    /// Its `nextCursor` was null.
    pub is_last: bool,
}

/// A batch of reads that did not get every result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Failed {
    pub span: Span,
    pub method: String,
    pub asked: Asked,
    pub lack: Lack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Asked {
    /// The newest state.
    Head,
    /// What needs this block, which may not exist yet.
    Block(u64),
    /// What some node has shown: a transaction, or a cursor.
    Past,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Lack {
    Null,
    Error {
        code: i64,
        message: String,
    },
    /// For as long as a client waits.
    Silence,
}

/// A request to a closed cluster for its newest block, with a guest's key or none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Knocked {
    pub span: Span,
    pub guest: Option<usize>,
    /// That block's number, unless the key was refused.
    pub served: Option<u64>,
}

/// A cluster that was restored from the run's archives, once the nodes had stopped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Restored {
    /// The newest block that a node had dropped.
    pub trimmed_to: u64,
    /// Or why no archive could be restored.
    pub cluster: Result<Revived, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Revived {
    /// The last block that it has from the old cluster.
    pub block: u64,
    /// The newest of those that the record has too.
    pub shared: (u64, B256),
    /// Of a block of its own.
    pub base_fee: u128,
    pub values: Vec<(Item, u128)>,
    /// Every transfer to the lockers, in ascending order.
    pub statement: Vec<Shown>,
    /// Whether it takes a cursor in the record's last block.
    pub knows_last_cursor: bool,
    pub knocks: Vec<Knocked>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Wanted {
    Blocks,
    /// Those of sweeps into these lockers. If there are none, those of every sweep.
    Logs(Vec<u64>),
    Transfers {
        account: Address,
        /// Only those to it, or only those from it.
        is_inward: Option<bool>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Shown {
    /// From a block filter.
    Hash(B256),
    Head(u64, B256),
    Log(Log),
    Transfer(Transfer),
    /// None of these, or a log marked as removed.
    Other(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Log {
    pub block: u64,
    pub block_hash: B256,
    /// The transaction's index in the block, and its hash.
    pub index: u64,
    pub hash: B256,
    pub locker: u64,
    pub logged: Vec<u128>,
}

/// Of ether.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Transfer {
    pub block: u64,
    pub block_hash: B256,
    pub index: u64,
    pub hash: B256,
    pub from: Address,
    pub to: Address,
    pub value: u128,
}

/// An answered `eth_getLogs`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Logs {
    pub span: Span,
    pub first: u64,
    pub last: u64,
    /// That block was asked for as `latest`.
    pub latest: bool,
    /// As in [`Wanted::Logs`].
    pub lockers: Vec<u64>,
    pub shown: Vec<Shown>,
}

/// What a sweep of no value returned, in an `eth_call` or a `debug_traceCall` at `block`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Called {
    pub span: Span,
    pub block: u64,
    /// That block was asked for as `pending`.
    #[serde(default)]
    pub pending: bool,
    pub from: u64,
    pub to: u64,
    pub returned: Vec<u128>,
}

/// The terms for a sweep of some value between two lockers, from `eth_fillTransaction`, or from one batch of
/// `eth_estimateGas` and `eth_getTransactionCount`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Estimated {
    pub span: Span,
    pub is_fill: bool,
    pub wallet: usize,
    pub from: u64,
    pub to: u64,
    pub nonce: u64,
    pub gas: u64,
}

/// What a transaction returned, by `debug_traceTransaction`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Traced {
    pub id: TransactionId,
    pub span: Span,
    pub returned: Vec<u128>,
}

/// An answered batch whose calls each named the head, by any of its tags.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Batch {
    pub span: Span,
    /// The number in each header that it asked for.
    pub numbers: Vec<u64>,
    /// One of the tags was `pending`.
    pub pending: bool,
    pub values: Vec<(Item, u128)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Block {
    pub number: u64,
    pub hash: B256,
    pub parent: B256,
    pub time_ms: Option<u64>,
    pub base_fee: Option<u64>,
    /// The recorder's own transactions, each after its index in the block.
    pub ours: Vec<(u64, TransactionId)>,
}

pub(super) struct Recorder {
    began: Instant,
    pub began_ms: u64,
    /// After a failed write, its error: a record with a hole proves nothing.
    file: Mutex<std::io::Result<BufWriter<File>>>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let file = Mutex::new(Ok(BufWriter::with_capacity(1 << 18, file)));
        let began_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        Ok(Self { began: Instant::now(), began_ms, file })
    }

    pub fn now(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }

    pub fn put(&self, event: Event) {
        let mut line = serde_json::to_vec(&event).expect("an event is plain data");
        line.push(b'\n');
        let mut file = self.file.lock().expect("writers do not panic");
        if let Ok(Err(error)) = file.as_mut().map(|file| file.write_all(&line)) {
            *file = Err(error);
        }
    }

    pub fn outage(&self, what: String) {
        eprintln!("{:7.1} s  {what}", self.now() as f64 / 1e6);
        self.put(Event::Outage { at: self.now(), what });
    }

    pub fn flush(&self) -> Result<()> {
        match &mut *self.file.lock().expect("writers do not panic") {
            Ok(file) => file.flush().context("cannot write the record"),
            Err(error) => anyhow::bail!("cannot write the record: {error}"),
        }
    }
}

pub(super) fn load(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let events = BufReader::new(file).lines().enumerate().map(|(at, line)| {
        serde_json::from_str(&line?).with_context(|| format!("{}, line {}", path.display(), at + 1))
    });
    let events = events.collect::<Result<Vec<_>>>()?;
    ensure!(
        events.iter().any(|it| matches!(it, Event::Opening(Opening { version: VERSION, .. }))),
        "{} is not a fault record of version {VERSION}",
        path.display()
    );
    Ok(events)
}
