//! All that passes between admission and the executor: batches of [`Order`]s one way, and of [`Report`]s the other.
//!
//! Each arrives in order, and either may be late by any time. A job has one owner at once. So admission cannot
//! end one that it has lent: it [recalls](Order::Recall) it, and refuses it only on the executor's word.

use std::time::Duration;

use alloy_primitives::Address;
use forewarn_protocol::Reply;
use forewarn_protocol::cost::Cost;
use forewarn_types::{NodeId, Refusal};

use crate::job::{Job, Label};

/// How far a nonce may be ahead of its sender's next.
pub(crate) const NONCES_MAX: u64 = 16_384;

/// From admission to the executor.
pub(crate) enum Order {
    /// A warm job, for its turn.
    Run(Box<Job>),
    /// The same, for one that has waited for its earlier nonces.
    Release(Box<Job>),
    /// A slow job whose rehearsals have all fallen.
    Stuck(Box<Job>),
    /// This job has ended, and must not run. [`Report::Recalled`] answers it.
    Recall(Seat),
    /// That recalled job has come back.
    Forget(Seat),
    /// A refusal of a transaction's own bytes, which waits for a commit like any other.
    Judge(Source, Refusal),
    /// The cache holds the state after this block. Packs need every write after each `pinned` one, lowest first.
    Applied {
        number: u64,
        pinned: Vec<u64>,
    },
    Load(Load),
}

/// What the executor knows of the work that has yet to reach it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    /// How long the backlog will take.
    pub line: Duration,
    /// There is a backlog, or a reply to send.
    pub is_busy: bool,
    /// Blocks pass too slowly for more work to join them.
    pub is_flight_full: bool,
    /// Until then, payments count as still coming.
    pub quiet_at: Duration,
}

/// From the executor to admission.
pub(crate) enum Report {
    /// It is in the open block.
    Applied(Label),
    /// It has its verdict, which may show its sender's next nonce.
    Judged(Label, Option<u64>),
    /// Its sender's next nonce is this, and it must wait: for that, or behind a rival.
    Early(Box<Job>, u64),
    /// Its values must be read again, as must any from before block `fresh_from`.
    Cold {
        job: Box<Job>,
        lacks_code: bool,
        fresh_from: u64,
    },
    OutOfTime(Box<Job>),
    Shed(Box<Job>, Cause),
    /// It had been recalled.
    Unwanted(Box<Job>),
    /// If that job has run, an earlier report has said so.
    Recalled(Seat),
    /// An account's nonce has moved, other than by its own transaction's turn.
    Advanced(Address, u64),
    /// An attempt has read `used` of the keys that a follower's hint named.
    Used {
        node: NodeId,
        hinted: u32,
        used: u32,
    },
    /// A job that stays in a lane has left this share of the preparers, at this cost.
    Reached(usize, Cost),
    /// Attempts have added to a pack in this pool.
    Grown {
        pool: usize,
        from: usize,
        to: usize,
    },
    /// A job in a lane needs every write after this block.
    Pinned(u64),
    /// It waits in a serial lane: for its contract, and not for the leader.
    Serial(Seat),
    /// A verdict that may be sent.
    Reply(Source, Reply),
    /// The open block has ended.
    Cut,
    /// The oldest block that was cut has been applied.
    Passed,
    Turn(Turn),
}

/// How the executor's last turn went.
#[derive(Clone, Copy, Default)]
pub(crate) struct Turn {
    pub unix_ms: u64,
    /// It had a time to execute at, and was not paused.
    pub could_work: bool,
    pub has_worked: bool,
    /// Its own bounds stop it from now on.
    pub is_paused: bool,
}

/// Where a reply goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Source {
    pub node: NodeId,
    /// Names its gateway's round.
    pub epoch: u64,
    pub ticket: u64,
}

/// Names a place, even after it has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(test, derive(Default))]
pub(crate) struct Seat {
    pub window: usize,
    pub nonce: u64,
    /// No two places of a term share one.
    pub serial: u64,
}

/// Why the leader drops a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    Backlog,
    Memory,
    /// See [`forewarn_protocol::Stranded`].
    EarlierNonce,
    Lane,
    Slow,
    TooLong,
    Halted,
    /// It has waited for too long, wherever it was.
    Overdue,
    /// See [`crate::Leader::bar`].
    Barred,
}

impl Cause {
    /// Their labels in the metrics, in order.
    pub const NAMES: [&str; 9] = [
        "backlog",
        "memory",
        "earlier_nonce",
        "lane",
        "slow",
        "too_long",
        "halted",
        "overdue",
        "barred",
    ];

    pub fn refusal(self) -> Refusal {
        match self {
            Self::EarlierNonce => Refusal::Stranded,
            Self::TooLong => Refusal::TooLong,
            _ => Refusal::Overloaded,
        }
    }
}
