//! Runs a node's [`Gateway`]: under one lock, for the API's threads, the [`Hinter`]s, the link from
//! the leader and the applier.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use alloy_primitives::{B256, keccak256};
use bytes::Bytes;
use forewarn_block::Block;
use forewarn_config::Faults;
use forewarn_evm::Programs;
use forewarn_ledger::Ledger;
use forewarn_types::{Niceness, NodeId, Refusal};
use metrics::counter;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::answer::{SubmitError, Submitted};
use super::faults::Spoiler;
use super::heads::HeadQuestion;
use super::hinter::{Hinter, Work};
use super::pool::{Pool, Shape};
use crate::gateway::{Client, Effects, Gateway, Verdict, Wait};
use crate::protocol::{Downward, Message, Weight};
use crate::warm::Tier;

/// Submissions that wait to be checked. A hinter that is behind makes no hints, so this fills only
/// on a node that cannot even recover their senders.
const UNCHECKED_BYTES_MAX: usize = 16 << 20;
/// A submission's memory besides its encoding.
pub(super) const OVERHEAD_BYTES: usize = 256;
/// Resubmissions that may search the disk for their original at once.
const SEARCHES_MAX: usize = 16;

/// Sends to a node's leader, this node's own included. False if the message was dropped.
pub type Link = Box<dyn Fn(NodeId, Message) -> bool + Send + Sync>;

pub struct GatewayOptions {
    pub id: NodeId,
    /// The most threads that check transactions and make hints.
    pub workers: usize,
    pub faults: Faults,
}

pub(super) struct Waiting {
    sender: oneshot::Sender<Verdict>,
    wait: Wait,
}

impl Waiting {
    pub fn tell(self, verdict: Verdict) {
        // The client may have stopped waiting.
        let _ = self.sender.send(verdict);
    }
}

impl Client for Waiting {
    fn wait(&self) -> Wait {
        self.wait
    }

    fn has_gone(&self) -> bool {
        self.sender.is_closed()
    }
}

/// What the driver shares with its hinters.
pub(super) struct Shared {
    pub id: NodeId,
    pub ledger: Ledger,
    pub programs: Programs,
    pub spoiler: Spoiler,
    pub gateway: Mutex<Gateway<Waiting>>,
    /// For ordinary transactions, and for large ones.
    pub pools: [Pool<Work>; 2],
    pub unchecked_bytes: AtomicUsize,
    link: Link,
    /// Held while sending, so that messages leave in the order of their numbers.
    sending: Mutex<()>,
    started: Instant,
}

impl Shared {
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// Sends what is due. Returns whether more waits for its time.
    pub fn flush(&self) -> bool {
        let Some(_sending) = self.sending.try_lock() else { return true };
        loop {
            let mut gateway = self.gateway.lock();
            let Some((leader, upward)) = gateway.take_upward(self.now()) else {
                return gateway.has_outbox();
            };
            drop(gateway);
            if !(self.link)(leader, Message::Upward(upward)) {
                self.gateway.lock().link_broke(leader);
            }
        }
    }
}

pub struct GatewayDriver {
    shared: Arc<Shared>,
    searches: Arc<Semaphore>,
    head: Mutex<HeadQuestion>,
}

impl GatewayDriver {
    /// It runs for the life of the process.
    pub fn start(options: GatewayOptions, ledger: Ledger, link: Link) -> io::Result<Self> {
        let shape = |name, threads, batch_max, wake_at| Shape {
            name,
            threads,
            niceness: Niceness::Ordinary,
            batch_max,
            wake_at,
        };
        let shapes = [
            shape("hinter", options.workers.div_ceil(2), 128, 48),
            shape("large-hinter", options.workers.div_ceil(4), 4, 1),
        ];
        let programs = if options.faults.no_programs { Programs::never } else { Programs::new };
        let shared = Arc::new(Shared {
            id: options.id,
            programs: programs(ledger.spec()),
            ledger,
            spoiler: Spoiler::new(options.faults),
            gateway: Mutex::new(Gateway::new(rand::random())),
            pools: shapes.each_ref().map(Pool::new),
            unchecked_bytes: AtomicUsize::new(0),
            link,
            sending: Mutex::default(),
            started: Instant::now(),
        });
        for ((pool, shape), tier) in
            shared.pools.iter().zip(&shapes).zip([Tier::Ordinary, Tier::Large])
        {
            let shared = shared.clone();
            pool.start(shape, move || {
                let mut hinter = Hinter::new(shared.clone(), tier);
                move |batch| hinter.turn(batch)
            })?;
        }
        let searches = Arc::new(Semaphore::new(SEARCHES_MAX));
        Ok(Self { shared, searches, head: Mutex::default() })
    }

    /// What this node has learnt as a follower, which serves it as leader too.
    pub fn programs(&self) -> &Programs {
        &self.shared.programs
    }

    /// The last that any leader stated.
    pub fn leaders_capacity(&self) -> u32 {
        self.shared.gateway.lock().wishes().capacity
    }

    /// Queues a signed transaction at once. The future needs a Tokio runtime.
    pub fn submit(
        &self,
        raw: Bytes,
        wait: Wait,
        timeout: Duration,
    ) -> impl Future<Output = Result<Submitted, SubmitError>> + use<> {
        let (sender, verdict) = oneshot::channel();
        let at = Instant::now();
        self.enqueue(raw.clone(), Waiting { sender, wait }, at);
        let (ledger, searches) = (self.shared.ledger.clone(), self.searches.clone());
        async move {
            let hash = || keccak256(&raw);
            let settle = async {
                match verdict.await.ok()? {
                    Verdict::Included(block, index) => Some(Ok(included(block, index))),
                    Verdict::Held => Some(Ok(Submitted { hash: hash(), included: None })),
                    // The nonce may be this very transaction's. Saying "nonce too low" about that
                    // would invite the client to pay again.
                    Verdict::Refused(refusal @ Refusal::NonceTooLow { .. }, basis) => {
                        let original = find_original(ledger, &searches, hash(), basis).await?;
                        Some(original.ok_or(SubmitError::Refused(refusal)))
                    }
                    Verdict::Refused(refusal, _) => Some(Err(SubmitError::Refused(refusal))),
                }
            };
            let settled = tokio::time::timeout_at((at + timeout).into(), settle).await;
            settled.ok().flatten().unwrap_or_else(|| Err(SubmitError::Unknown { hash: hash() }))
        }
    }

    fn enqueue(&self, raw: Bytes, client: Waiting, at: Instant) {
        let (unchecked, bytes) = (&self.shared.unchecked_bytes, raw.len() + OVERHEAD_BYTES);
        if unchecked.fetch_add(bytes, Relaxed) < UNCHECKED_BYTES_MAX {
            return self.shared.pools[0].push([Work::Check { raw, client, at }]);
        }
        unchecked.fetch_sub(bytes, Relaxed);
        counter!("forewarn_overloads_total", "cause" => "gateway_full").increment(1);
        client.tell(Verdict::Refused(Refusal::Overloaded, 0));
    }

    /// Answers the clients whose transactions are in a block that the ledger has just published.
    pub fn applied(&self, block: &Arc<Block>) {
        let mut effects = Effects::default();
        self.shared.gateway.lock().applied(block, &mut effects);
        effects.verdicts.into_iter().for_each(|(client, verdict)| client.tell(verdict));
    }

    pub fn hear(&self, from: NodeId, message: Downward) {
        let (shared, mut effects, at) = (&self.shared, Effects::default(), Instant::now());
        let is_beacon = message.replies.is_empty();
        let mut gateway = shared.gateway.lock();
        gateway.hear(from, message, shared.now(), &mut effects);
        let has_outbox = gateway.has_outbox();
        drop(gateway);
        effects.verdicts.into_iter().for_each(|(client, verdict)| client.tell(verdict));
        let mut work = [Vec::from_iter(has_outbox.then_some(Work::Flush)), Vec::new()];
        for (ticket, checked) in effects.to_hint {
            let is_large = Weight::of(&checked.transaction).is_large();
            work[usize::from(is_large)].push(Work::Hint { ticket, checked, at });
        }
        shared.pools.iter().zip(work).for_each(|(pool, work)| pool.push(work));
        if is_beacon {
            self.ask_head();
        }
    }

    /// Reports that messages to or from `peer` may have been lost.
    pub fn link_reset(&self, peer: NodeId) {
        self.shared.gateway.lock().link_broke(peer);
    }

    /// A committed block number that covers everything receipted anywhere before this call.
    /// A later call replaces the question, and this one then gives `None`.
    pub fn leader_head(&self) -> impl Future<Output = Option<u64>> + use<> {
        let answer = self.head.lock().ask();
        self.ask_head();
        async { answer.await.ok() }
    }

    pub fn head_answered(&self, question: u64, number: u64) {
        self.head.lock().answer(question, number);
    }

    /// Repeated at each beacon, in case the question or its answer was lost.
    fn ask_head(&self) {
        let question = self.head.lock().unanswered();
        let leader = self.shared.gateway.lock().leader();
        if let (Some(question), Some((leader, term))) = (question, leader) {
            (self.shared.link)(leader, Message::AskHead { term, question });
        }
    }
}

fn included(block: Arc<Block>, index: usize) -> Submitted {
    Submitted { hash: block.transactions[index].hash, included: Some((block, index)) }
}

/// Looks for a transaction in the blocks up to `basis` at least. The outer `None` means that the
/// search itself failed, which proves nothing.
async fn find_original(
    ledger: Ledger,
    searches: &Semaphore,
    hash: B256,
    basis: u64,
) -> Option<Option<Submitted>> {
    ledger.heads().wait_for(|head| *head >= basis).await.ok()?;
    let mut found = ledger.recent_transaction(hash);
    if found.is_none() {
        let _turn = searches.acquire().await.ok()?;
        let search =
            tokio::task::spawn_blocking(move || ledger.find_transaction(hash)).await.ok()?;
        if let Err(error) = &search {
            tracing::warn!(%hash, %error, "could not search for a resubmitted transaction");
        }
        found = search.ok()?;
    }
    Some(found.map(|(block, index)| included(block, index)))
}
