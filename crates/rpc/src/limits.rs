//! Every bound on what a client may ask of a node, with what happens past it. Those that an
//! operator may move are the configuration's [`Limits`].

use std::time::Duration;

pub use forewarn_config::Limits;

/// The results of one request's reads. Those that no longer fit are replaced by an error.
pub(crate) const REPLY_BYTES_MAX: usize = 30 << 20;
/// What all connections together may hold in requests, calls, blocks and unsent replies. Past each
/// figure, one more kind is refused: reads that hold over [`SMALL_BYTES_MAX`], then requests that
/// do, then any read, then any request, and last the receipts of payments already made.
pub(crate) const HELD_FOR_LARGE_READS_MAX: usize = 176 << 20;
pub(crate) const HELD_FOR_LARGE_REQUESTS_MAX: usize = 224 << 20;
pub(crate) const HELD_FOR_READS_MAX: usize = 256 << 20;
pub(crate) const HELD_FOR_REQUESTS_MAX: usize = 320 << 20;
pub(crate) const HELD_FOR_RECEIPTS_MAX: usize = 352 << 20;
/// Past this, a connection that sends more than a small request is closed.
pub(crate) const HELD_MAX: usize = 368 << 20;
pub(crate) const SMALL_BYTES_MAX: usize = 64 << 10;
/// How many running jobs may each hold over so many bytes. The others wait. With a sandbox's own
/// limit, all of them fit in [`HELD_FOR_LARGE_READS_MAX`].
pub(crate) const LANES: [(usize, usize); 2] = [(2 << 20, 4), (12 << 20, 1)];
/// What a future takes besides itself, while it is one of many.
pub(crate) const TASK_BYTES: usize = 256;
/// Counted for each call, besides its text: its future, and an envelope with a short answer.
pub(crate) const CALL_BYTES: usize = 1 << 10;
pub(crate) const SHORT_ANSWER_BYTES: usize = CALL_BYTES / 2;
/// The most that the threads which carry payments do for one request, each a fraction of a
/// millisecond. A request with more steps aside. A full batch of payments does not.
pub(crate) const INLINE_BODY_BYTES_MAX: usize = 1 << 20;
pub(crate) const INLINE_READS_MAX: usize = 32;
pub(crate) const INLINE_READ_BYTES_MAX: usize = 64 << 10;
/// A client that takes this long to send a body, or reads nothing for this long, is dropped.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// How long calls in flight get to finish when the node stops. Covers [`SUBMIT_TIMEOUT`].
pub(crate) const DRAIN_TIMEOUT: Duration = Duration::from_secs(12);

/// Longer than a failover, so that a client sees one as a pause.
pub(crate) const SUBMIT_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const SUBMIT_TIMEOUT_MAX: Duration = Duration::from_secs(60);
/// How long a read that must be current waits for its node to catch up, all told. It fails rather
/// than answer from the past.
pub(crate) const PENDING_WAIT: Duration = Duration::from_secs(5);
/// How long a read waits for a block that is past the local head, and how far past it may be.
pub(crate) const BLOCK_WAIT: Duration = Duration::from_secs(1);
pub(crate) const BLOCK_WAIT_DISTANCE_MAX: u64 = 1_024;
/// A call, trace or log query that runs longer is stopped.
pub(crate) const WORK_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) const FEE_HISTORY_BLOCKS_MAX: u64 = 1_024;
pub(crate) const FEE_HISTORY_PERCENTILES_MAX: usize = 100;
/// Addresses and topics in one log filter, all together.
pub(crate) const FILTER_TERMS_MAX: usize = 1_000;
/// Filters and subscriptions that a node keeps for one client, and half of what it keeps for all. Each
/// counts once more for every
/// [`WATCH_TERMS`] of its terms, or by its size if that is more than so many [`WATCH_BYTES`].
pub(crate) const WATCHES_MAX: usize = 16_384;
pub(crate) const WATCH_TERMS: usize = 32;
/// For the node's own, and for copies. So each kind takes 96 MiB at most, which [`HELD_MAX`] includes.
pub(crate) const WATCH_BYTES: [usize; 2] = [3 << 10, 1 << 10];
/// Copies of other nodes' filters that a node keeps for one client, and for all. They count as filters do.
pub(crate) const COPIES_MAX: [usize; 2] = [4 * WATCHES_MAX, 6 * WATCHES_MAX];
/// How long a filter that nobody polls is kept.
pub(crate) const FILTER_LIFETIME: Duration = Duration::from_secs(300);
/// viem drops a reply of over 10 MiB, and polls again with no error. So a poll fills its request's results
/// up to the first figure. It gives at least one change, unless that overruns it by more than the second:
/// it then takes none.
pub(crate) const POLL_BYTES_MAX: usize = 8 << 20;
pub(crate) const POLL_OVERRUN_BYTES: usize = 512 << 10;
/// Logs or transfers in a page, unless its client says otherwise, and the most that it may say.
pub(crate) const PAGE_EVENTS: usize = 100;
pub(crate) const PAGE_EVENTS_MAX: usize = 10_000;
/// A longer page is a scan, even if it is one account's.
pub(crate) const STATEMENT_EVENTS_MAX: usize = 1_000;
/// How long a search by time waits for a block past that time. An idle chain makes one each second.
pub(crate) const TIME_WAIT: Duration = Duration::from_secs(3);
/// The blocks that one `eth_simulateV1` may span, as in geth, and the calls in them all.
pub(crate) const SIMULATED_BLOCKS_MAX: u64 = 256;
pub(crate) const SIMULATED_CALLS_MAX: u64 = 1_000;
/// Slots in one `eth_getStorageValues`, as in geth.
pub(crate) const STORAGE_VALUES_MAX: usize = 1_024;

/// Subscriptions on one WebSocket.
pub(crate) const SUBSCRIPTIONS_MAX: usize = 128;
/// Requests without a payment in flight on one connection, and their size. Past either the node
/// stops reading from it.
pub(crate) const SOCKET_READS_MAX: usize = 1_024;
pub(crate) const SOCKET_READ_BYTES_MAX: usize = 2 << 20;
/// Unanswered requests on one HTTP connection, with the same effect. Twice the nonces that a sender
/// may have undecided, so that any which is waited for can be read.
pub(crate) const PIPELINED_MAX: usize = 32_768;
/// A subscriber that falls this many blocks behind is disconnected, never skipped ahead.
pub(crate) const SUBSCRIBER_LAG_MAX: u64 = 8_192;
/// Even an idle chain makes a block each second, and a failover takes less than this. So a node with
/// no block for this long is cut off, removed or stuck, and closes its WebSockets.
pub(crate) const FEED_SILENCE_MAX: Duration = Duration::from_secs(10);

/// Committed blocks that a node may have left to apply and still call itself healthy: a second
/// or so of a busy chain.
pub(crate) const HEALTHY_LAG_MAX: u64 = 250;
/// And how late it may apply them. A balancer then takes it out within [`PENDING_WAIT`].
pub(crate) const APPLY_DELAY_MAX: Duration = Duration::from_secs(2);
