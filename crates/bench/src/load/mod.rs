//! Open-loop load: payments fall due at random (Poisson) times, whatever the ledger is doing, and
//! each is timed from when it fell due.
//!
//! Some workloads' senders wait until their last turn is decided, and others never wait
//! ([`Senders`]). A payment that is refused or lost is infinitely late, whatever is sent afterwards
//! to close the gap that it leaves ([`AfterRefusal`]).

mod balancer;
mod book;
mod calls;
mod generator;
mod library;
mod lookups;
mod pool;
mod receipts;
mod senders;
mod sockets;
mod timings;
mod traffic;
mod work;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;

use self::balancer::Balancer;
pub use self::book::{Fate, Inclusion, Record, Terms};
use self::generator::Generator;
pub use self::library::Library;
pub use self::lookups::LookupMix;
pub use self::timings::Timed;
use crate::check::Wrong;
use crate::client::{Client, Endpoint};
use crate::wallets::Signer;
use crate::workload::{Kind, Senders, Workload};
use crate::world::World;

pub const SECOND_US: u64 = 1_000_000;

/// How a payment's receipt is awaited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Confirm {
    /// `eth_sendRawTransactionSync`.
    Sync,
    /// `eth_sendRawTransaction`, then poll for the block that holds it.
    Poll,
}

/// What a sender that signs ahead does about the nonce of a refused payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum AfterRefusal {
    /// Its next payment takes the nonce. If later nonces wait and none comes, it sends this one again.
    Fill,
    /// Nothing, so its later payments can never be applied.
    Strand,
}

/// How often a sender tries a payment that is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tries {
    AtMost(u8),
    UntilTaken,
}

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// This share of the rate, in the phases whose workload is `of`.
    Main { of: Kind, share: f64 },
    /// Payments a second, in every phase.
    Beside { rate: f64 },
    /// One turn in this many seconds, from the start of each measured phase.
    Every { seconds: u64 },
}

/// One kind of traffic. Streams never share a request, so one cannot delay another's replies.
#[derive(Clone, Debug)]
pub struct Stream {
    /// Which of the world's parts.
    pub part: usize,
    /// What each payment's method is before the workload draws it.
    pub method: u8,
    pub pace: Pace,
    pub senders: Senders,
    /// Consecutive nonces that a sender sends at once, shuffled.
    pub turn: u16,
    pub quirks: Quirks,
    /// Its senders ask what this library would, and sign what they are told.
    pub library: Option<Library>,
}

/// Ways in which a stream's senders are awkward.
#[derive(Clone, Copy, Debug, Default)]
pub struct Quirks {
    /// The last thread sends this stream, and no other.
    pub apart: bool,
    /// One wallet sends it all.
    pub lone: bool,
    /// Its thread sends over WebSockets.
    pub streamed: bool,
    /// How early the lone sender's first nonce is, or every nonce of senders who own nothing.
    pub nonces_ahead: u32,
    /// How much later than the rest a turn's first nonce is sent.
    pub withheld_us: u64,
    /// A refused payment keeps its nonce, and is sent again after this long.
    pub resend_after_us: Option<u64>,
    /// The same, with a wait that grows, for the main traffic.
    pub tries: Option<Tries>,
    /// Instead of the workload's own.
    pub gas_limit: Option<u64>,
}

impl Stream {
    pub fn is_main(&self) -> bool {
        matches!(self.pace, Pace::Main { .. })
    }

    pub fn rate(&self, phase: &Phase) -> f64 {
        match self.pace {
            Pace::Main { of, share } if of == phase.workload => share * phase.rate,
            Pace::Main { .. } => 0.0,
            Pace::Beside { rate } => rate,
            Pace::Every { seconds } => f64::from(self.turn) / seconds as f64,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Phase {
    pub name: &'static str,
    pub workload: Kind,
    pub rate: f64,
    pub seconds: u64,
}

impl Phase {
    pub const FILL: &str = "fill";
    pub const WARM_UP: &str = "warm-up";
}

/// Generator `index` of `count` sends from the wallets whose number leaves that remainder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    pub index: u32,
    pub count: u32,
}

pub struct Settings {
    pub endpoints: Vec<Endpoint>,
    pub streams: Vec<Stream>,
    pub confirm: Confirm,
    /// See [`Signer::first_deadline_ms`].
    pub first_deadline_ms: Option<u64>,
    pub after_refusal: AfterRefusal,
    pub batch_calls_max: usize,
    /// One payment in this many gets a request of its own, so that no other delays its answer.
    pub alone_one_in: Option<usize>,
    pub connections_max: usize,
    pub websocket: bool,
    /// Nodes that fail their health checks are passed over, and what a node turns away goes to another.
    pub is_balanced: bool,
    /// Payments that may wait for a connection, in each thread. More are unsent, and take no nonce.
    pub queued_max: usize,
    pub lookups: LookupMix,
    /// A payment undecided this long after it fell due is lost.
    pub timeout: Duration,
    pub threads: u32,
    pub shard: Shard,
    pub seed: u64,
    /// Each wallet's nonce before the load, or `None` if it must not send.
    pub first_nonces: Vec<Option<u32>>,
}

impl Settings {
    pub fn is_alone(&self, record: &Record) -> bool {
        self.alone_one_in.is_some_and(|count| (record.ordinal as usize).is_multiple_of(count))
            && self.streams[usize::from(record.stream)].is_main()
    }

    fn balancer(&self, endpoints: &[Endpoint]) -> Option<Balancer> {
        self.is_balanced.then(|| Balancer::start(endpoints))
    }

    fn is_streamed(&self, thread: u32) -> bool {
        self.streams.iter().any(|it| it.quirks.streamed && self.share(it, thread) > 0.0)
    }

    /// The share of a stream that a thread sends.
    fn share(&self, stream: &Stream, thread: u32) -> f64 {
        let apart = self.threads > 1 && self.streams.iter().any(|it| it.quirks.apart);
        let (is_last, sharers) = (thread + 1 == self.threads, self.threads - u32::from(apart));
        match stream.quirks.apart || matches!(stream.pace, Pace::Every { .. }) {
            true => f64::from(is_last),
            false => f64::from(!(apart && is_last)) / f64::from(sharers),
        }
    }
}

/// What all of a load's threads read.
struct Shared {
    world: Arc<World>,
    signer: Signer,
    settings: Settings,
    epoch: Instant,
}

impl Shared {
    fn workload(&self, stream: usize) -> &dyn Workload {
        &*self.world.parts[self.settings.streams[stream].part].workload
    }

    fn now_us(&self) -> u64 {
        self.epoch.elapsed().as_micros() as u64
    }
}

/// Load on one chain, and the record of all that it has sent.
pub struct Load {
    shared: Arc<Shared>,
    generators: Vec<Generator>,
}

impl Load {
    pub fn new(world: Arc<World>, settings: Settings) -> Result<Self> {
        let mut sent = settings.streams.iter().map(|stream| &world.parts[stream.part].workload);
        sent.try_for_each(|workload| workload.check_installed())?;
        let mut signer = Signer::new(&world.wallets, settings.seed);
        signer.first_deadline_ms = settings.first_deadline_ms;
        let shared = Arc::new(Shared { world, signer, settings, epoch: Instant::now() });
        let threads = 0..shared.settings.threads;
        let balancer = shared.settings.balancer(&shared.settings.endpoints);
        let generators =
            threads.map(|thread| Generator::new(shared.clone(), thread, balancer.clone()));
        Ok(Self { generators: generators.collect::<Result<_>>()?, shared })
    }

    /// Runs the phases back to back, and waits until each payment is decided or lost. Meanwhile
    /// `each_second` is called with 0, 1, ... up to the phases' total length. Returns the start, on
    /// the records' clock.
    pub fn run(&mut self, phases: &[Phase], mut each_second: impl FnMut(u64)) -> Result<u64> {
        if self.settings().confirm == Confirm::Poll {
            // A ledger that makes empty blocks has moved on, and catching up would count as latency.
            let head = Client::new(&self.settings().endpoints[0]).head()?;
            self.generators.iter_mut().for_each(|generator| generator.poll_after(head));
        }
        // Growing a list of a million records would stall its generator for 100 ms or more, and
        // that would count as the ledger's latency.
        let settings = &self.shared.settings;
        for (thread, generator) in (0..).zip(&mut self.generators) {
            let own = |phase, stream: &Stream| stream.rate(phase) * settings.share(stream, thread);
            let rate = |phase| settings.streams.iter().map(|it| own(phase, it)).sum::<f64>();
            let payments: f64 = phases.iter().map(|it| rate(it) * it.seconds as f64).sum();
            let is_persistent = settings.streams.iter().any(|it| it.quirks.tries.is_some());
            let records_each = if is_persistent { 3.5 } else { 1.5 };
            generator.book.records.reserve((records_each * payments) as usize);
            let peak = phases.iter().map(rate).fold(0.0, f64::max);
            generator.book.held_max = if is_persistent { peak.ceil() as usize } else { usize::MAX };
        }
        let start_us = self.shared.now_us();
        std::thread::scope(|scope| {
            let threads: Vec<_> = (self.generators.iter_mut())
                .map(|generator| scope.spawn(move || generator.run(start_us, phases)))
                .collect();
            for second in 0..=phases.iter().map(|phase| phase.seconds).sum() {
                let wait_us = (start_us + second * SECOND_US).saturating_sub(self.shared.now_us());
                std::thread::sleep(Duration::from_micros(wait_us));
                each_second(second);
            }
            threads.into_iter().try_for_each(|thread| thread.join().expect("a generator panicked"))
        })?;
        Ok(start_us)
    }

    /// Sends later runs to as many other endpoints. Not for [`Confirm::Poll`], whose polls outlast a run.
    pub fn redirect(&mut self, endpoints: &[Endpoint]) -> Result<()> {
        let balancer = self.settings().balancer(endpoints);
        let mut generators = (0..).zip(&mut self.generators);
        generators.try_for_each(|(thread, it)| it.redirect(thread, endpoints, balancer.clone()))
    }

    /// The time at which the records' clock read zero.
    pub fn epoch(&self) -> Instant {
        self.shared.epoch
    }

    pub fn settings(&self) -> &Settings {
        &self.shared.settings
    }

    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.records_due(0..u64::MAX)
    }

    pub fn records_due(&self, due_us: Range<u64>) -> impl Iterator<Item = &Record> {
        self.generators.iter().flat_map(move |generator| {
            let records = &generator.book.records;
            let first_at = |time_us| records.partition_point(|record| record.due_us < time_us);
            &records[first_at(due_us.start)..first_at(due_us.end)]
        })
    }

    /// `None` if the load has no look-ups.
    pub fn looked_up(&self, due_us: Range<u64>) -> Option<Timed> {
        let threads = self.generators.iter().map(|it| &it.lookups().timings);
        (self.settings().lookups.all > 0).then(|| Timed::of(threads, due_us))
    }

    /// The calls of a [`Library`], by method.
    pub fn called(&self, ready_us: Range<u64>) -> BTreeMap<&'static str, Timed> {
        library::timed(self.generators.iter().map(Generator::sessions), ready_us)
    }

    /// The highest block that a library was told is the head.
    pub fn head_seen(&self) -> u64 {
        self.generators.iter().map(|it| it.book.head_seen).max().unwrap_or(0)
    }

    pub fn records_mut(&mut self) -> impl Iterator<Item = &mut Record> {
        self.generators.iter_mut().flat_map(|generator| &mut generator.book.records)
    }

    /// The wallets that have a payment of unknown outcome, or a gap in their nonces.
    pub fn retired(&self) -> Vec<u32> {
        self.generators.iter().flat_map(|generator| generator.book.roster.retired()).collect()
    }

    /// The answers that were wrong on their face.
    pub fn wrong(&self) -> Wrong {
        let mut wrong = Wrong::default();
        self.generators.iter().for_each(|generator| wrong.merge(&generator.book.wrong));
        wrong
    }

    /// How often each error came back, by the start of its message.
    pub fn errors(&self) -> BTreeMap<String, u64> {
        let mut errors = BTreeMap::new();
        for (message, count) in self.generators.iter().flat_map(|it| &it.book.errors) {
            *errors.entry(message.clone()).or_default() += count;
        }
        errors
    }
}
