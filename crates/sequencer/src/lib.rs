//! The leader's pipeline, from a forwarded transaction to a proposed block.
//!
//! ```text
//! receive     the link's thread   refuse, or queue                          admission.rs
//! warm        a pool              recover the sender; read the hinted keys  warmer.rs, trust.rs
//! execute     one thread          order and results, from the cache only    executor/, driver.rs
//! seal        four threads        roots, commitment and hash; propose       sealer.rs
//! reply       on commit           refusals, once what they rest on is safe  outlet.rs
//! ```
//!
//! On the way, a [`Forwarded`] transaction becomes a `Job` when it is queued, an
//! [`executor::Candidate`] once its sender is recovered, and part of an [`executor::Cut`].
//!
//! A [`Sequencer`] lives for one term. All uncommitted state is inside it, so dropping it leaves no
//! trace. It reads through the cache and reaches the cluster through [`Cluster`], and does no I/O
//! of its own.

mod admission;
mod driver;
pub mod executor;
mod fetch;
mod job;
pub mod outlet;
pub mod protocol;
mod returns;
mod sealer;
mod slump;
mod strain;
mod trust;
mod warmer;
mod witnesses;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use alloy_primitives::B256;
use bytes::Bytes;
use crossbeam_channel::Sender;
use foldhash::HashMap;
use forewarn_block::{Block, Tip};
use forewarn_disk::{Disk, Priority};
use forewarn_ledger::Ledger;
use forewarn_speculation::Pool;
use forewarn_types::{Key, Niceness, NodeId, Refusal, Warming};
use parking_lot::Mutex;

use crate::admission::{Admission, Class};
use crate::driver::Input;
use crate::executor::Ticket;
use crate::fetch::fetch_all;
use crate::job::{Follower, Job, Origin};
use crate::outlet::Outlet;
use crate::protocol::{Form, Forwarded, Message, Reply, Round};
use crate::returns::Returns;
use crate::sealer::Sealed;
use crate::trust::{Prospects, Trust};
use crate::warmer::Warmer;

/// Warmers take these before any new job, so there are never more than their window holds.
const SHORT_QUEUED_MAX: usize = 4096;
const WIDE_QUEUED_MAX: usize = 256;

/// What the sequencer needs from the rest of the cluster. No method may block for long.
pub trait Cluster: Send + Sync + 'static {
    /// The Unix time for a block, or `None` while no majority agrees with this node's clock.
    fn time_ms(&self) -> Option<u64>;
    /// Whether the audit has stopped the chain, so that not even an empty block may follow.
    fn is_halted(&self) -> bool;
    /// Appends a block to the replicated log, unless this term is over.
    fn propose(&self, number: u64, block: Bytes);
    /// Calls `done` once an entry appended after this call has committed in this term.
    fn confirm(&self, done: Box<dyn FnOnce() + Send>);
    /// Calls `done` once this node has applied all that any node had committed by this call,
    /// unless the term ends first or too many wait.
    fn when_current(&self, done: Box<dyn FnOnce() + Send>);
    /// Sends to a node's gateway, this node's own included. It may be lost.
    fn send(&self, to: NodeId, message: Message);
    /// Sends to every node's gateway.
    fn broadcast(&self, message: Message);
    /// Starts a handover, unless this term is over or no follower is fit to lead.
    fn start_handover(&self);
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub term: u64,
    pub warming: Warming,
    /// The most threads that recover senders and warm.
    pub warmers: usize,
    /// The share of hints with witnesses that the last leader asked for, in 255ths.
    pub witness_share: u8,
    pub last_leaders_form: Form,
}

type Reads = Vec<(Key, Priority)>;

/// What the pipeline's threads share.
struct Shared {
    options: Options,
    ledger: Ledger,
    disk: Disk,
    admission: Admission<Job>,
    /// Candidates that the executor sent back: because their hint fell short, and for being wide.
    short: Returns,
    wide: Returns,
    /// Reads that the executor's scouts want. Each candidate in a lane has at most one set.
    scouted: Mutex<Vec<(Reads, Ticket)>>,
    /// Set once, right after the start. Weak, so that the warmers end with the [`Sequencer`].
    warmers: OnceLock<Weak<Pool>>,
    /// Jobs between admission's queue and the executor.
    warming: AtomicUsize,
    /// Those of them that are warm, and only wait for the executor.
    warmed: AtomicUsize,
    /// The record of the leader's own speculation.
    own_trust: Trust,
    /// Whether the executor is busy enough for rehearsals to be worth their CPU.
    rehearsing: AtomicBool,
    prospects: Prospects,
    /// Unbounded as a channel. `warming` and [`job::Charge`] bound what can be in it.
    to_executor: Sender<Input>,
    sealed: Sealed,
    outlet: Arc<Outlet>,
    stopped: AtomicBool,
}

impl Shared {
    fn wake_warmers(&self) {
        if let Some(warmers) = self.warmers.get().and_then(Weak::upgrade) {
            warmers.notify(self.admission.waiting());
        }
    }

    /// Starts a scout's reads, and tells the executor when they are in.
    fn fetch_scouted(&self, reads: &[(Key, Priority)], ticket: Ticket) {
        let to_executor = self.to_executor.clone();
        let done = move |()| drop(to_executor.send(Input::Loaded(ticket)));
        fetch_all(self.ledger.state(), reads, (), |_, _, _| {}, done);
    }

    fn to_executor(&self, input: Input) {
        // It fails only when the term is over.
        let _ = self.to_executor.send(input);
    }
}

pub struct Sequencer {
    shared: Arc<Shared>,
    warmers: Arc<Pool>,
    origins: Mutex<HashMap<NodeId, Arc<Origin>>>,
    /// The bytes of every transaction in the pipeline.
    bytes: Arc<AtomicUsize>,
}

impl Sequencer {
    /// Starts leading. The ledger must have applied this term's first entry, and `tip` is its head.
    pub fn start(
        options: Options,
        ledger: Ledger,
        tip: Tip,
        disk: Disk,
        cluster: Arc<dyn Cluster>,
    ) -> std::io::Result<Self> {
        let (to_executor, inputs) = crossbeam_channel::unbounded();
        let head = ledger.head();

        let shared = Arc::new(Shared {
            options,
            ledger,
            disk,
            admission: Admission::new(Instant::now()),
            short: Returns::new(SHORT_QUEUED_MAX),
            wide: Returns::new(WIDE_QUEUED_MAX),
            scouted: Mutex::default(),
            warmers: OnceLock::new(),
            warming: AtomicUsize::new(0),
            warmed: AtomicUsize::new(0),
            own_trust: Trust::new("self"),
            rehearsing: AtomicBool::new(false),
            prospects: Prospects::new(),
            to_executor,
            sealed: Sealed::default(),
            outlet: Arc::new(Outlet::new(cluster.clone(), head.number())),
            stopped: AtomicBool::new(false),
        });
        let for_warmers = shared.clone();
        let warmers = Arc::new(Pool::start("warmer", options.warmers, &shared.disk, move || {
            Niceness::Pipeline.set();
            Warmer::new(for_warmers.clone())
        })?);
        shared.warmers.get_or_init(|| Arc::downgrade(&warmers));
        let sealers = sealer::start(&shared, tip, &cluster)?;
        driver::start(shared.clone(), inputs, sealers, cluster, head)?;
        Ok(Self { shared, warmers, origins: Mutex::default(), bytes: Arc::default() })
    }

    /// Takes a gateway's forwarded transactions.
    pub fn forward(&self, from: NodeId, round: Round, transactions: Vec<Forwarded>) {
        let now = Instant::now();
        let Some((origin, is_new)) = self.origin(from, round) else { return };
        if is_new {
            if transactions.iter().any(|forwarded| forwarded.patient) {
                self.shared.admission.grant_grace(now);
            }
            // Warming them only for the executor to drop would keep their new copies waiting.
            self.shared.admission.remove(|job| job.notes.charge.origin.is_withdrawn());
        }
        let uses_hints = self.shared.options.warming == Warming::Hints;
        let heeds_hints = uses_hints && origin.follower.trust.is_trusted();
        let mut refused = Vec::new();
        let mut jobs = Vec::with_capacity(transactions.len());
        for mut forwarded in transactions {
            if uses_hints {
                origin.follower.screen(&mut forwarded.hint);
            }
            let class = match &forwarded {
                Forwarded { patient: true, .. } => Class::Patient,
                Forwarded { hint, .. } if hint.unfunded && heeds_hints => Class::Doubtful,
                _ => Class::Ordinary,
            };
            match Job::new(forwarded, class, origin.clone(), now) {
                Ok(job) => jobs.push((class, job)),
                Err(hash) => refused.push(hash),
            }
        }
        refused.extend(self.shared.admission.offer(jobs, now).iter().map(|job| job.notes.hash));
        self.warmers.notify(self.shared.admission.waiting());
        self.turn_away(&origin, refused);
    }

    /// Takes none of a gateway's forwarded transactions, and tells it so.
    pub fn refuse(&self, from: NodeId, round: Round, transactions: &[Forwarded]) {
        if let Some((origin, _)) = self.origin(from, round) {
            self.turn_away(&origin, transactions.iter().map(|forwarded| forwarded.hash));
        }
    }

    fn turn_away(&self, origin: &Origin, hashes: impl IntoIterator<Item = B256>) {
        let replies = hashes.into_iter().map(|hash| Reply::Refused {
            hash,
            refusal: Refusal::Overloaded,
            basis: 0,
        });
        self.shared.outlet.send(origin.route, replies.collect());
    }

    /// Answers a gateway's question about the head.
    pub fn ask_head(&self, from: NodeId, round: Round, question: u64) {
        if round.term == self.shared.options.term {
            self.shared.outlet.answer_head((from, round), question);
        }
    }

    /// Block `number` as this term sealed it, which saves the ledger from decoding it.
    pub fn sealed(&self, number: u64) -> Option<Arc<Block>> {
        self.shared.sealed.get(number)
    }

    /// Reports that the ledger has applied this term's blocks up to `number`.
    pub fn applied(&self, number: u64) {
        self.shared.sealed.forget_through(number);
        self.shared.outlet.applied(number);
        self.shared.to_executor(Input::Applied(number));
    }

    /// The origin for a message, and whether its round is new. `None` if the round is over.
    fn origin(&self, from: NodeId, round: Round) -> Option<(Arc<Origin>, bool)> {
        if round.term != self.shared.options.term {
            return None;
        }
        let mut origins = self.origins.lock();
        let follower = match origins.get(&from) {
            Some(origin) if origin.route.1 == round => return Some((origin.clone(), false)),
            Some(origin) if origin.route.1.boot != round.boot => origin.follower.clone(),
            Some(origin) if origin.route.1.number > round.number => return None,
            Some(origin) => {
                origin.withdraw();
                origin.follower.clone()
            }
            None => Arc::new(Follower::new(from)),
        };
        let origin = Arc::new(Origin::new((from, round), follower, self.bytes.clone()));
        origins.insert(from, origin.clone());
        Some((origin, true))
    }
}

impl Drop for Sequencer {
    fn drop(&mut self) {
        self.shared.stopped.store(true, Relaxed);
        self.shared.sealed.close();
        self.shared.to_executor(Input::Stop);
    }
}
