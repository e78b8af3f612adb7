//! The part of a leader that decides order and results. All uncommitted state is inside it.
//!
//! It takes warm jobs in [`Order`]s, and says in [`Report`]s what became of each. It knows nothing of windows,
//! queues or gateways. A job stays only while it waits for its turn, in a lane, or stuck.

mod attempt;
mod blocks;
mod confirm;
mod lanes;
mod pending;
mod ready;
mod stuck;
mod turn;
mod verdicts;
mod view;
mod written;

use std::collections::VecDeque;
use std::time::Duration;

use alloy_primitives::B256;
use foldhash::HashSet;
use forewarn_evm::Machine;
use forewarn_types::{ChainSpec, Key, KeyHash, Value};
use forewarn_warm::{Lessons, SecondTries};

use self::blocks::Unapplied;
use self::confirm::Confirmer;
use self::lanes::Lanes;
use self::pending::Pending;
use self::ready::Ready;
pub(crate) use self::ready::TURN_STEPS;
use self::stuck::Stuck;
pub(crate) use self::turn::Step;
pub use self::verdicts::Premise;
use self::verdicts::{Unvouched, Verdict};
use self::view::Trace;
use crate::exchange::{Load, Order, Report, Seat, Turn};
use crate::job::Job;
use crate::tallies::{SAMPLE_INTERVAL, Tallies};
use crate::{ExecutorHost, Options};

pub(crate) struct Executor {
    /// Its next batch.
    pub reports: Vec<Report>,
    pub now: Duration,
    pub machine: Machine,
    /// Transactions that it drops, each until that time.
    pub barred: Vec<(B256, Duration)>,
    options: Options,
    coinbase: Key,
    unix_ms: u64,
    load: Load,
    turn: Turn,
    recalled: HashSet<Seat>,
    ready: Ready,
    stuck: Stuck,
    lanes: Lanes,
    confirmer: Confirmer,
    /// Of the last attempt.
    trace: Trace,
    second_tries: SecondTries,
    pending: Pending,
    /// The open block's jobs, and the verdicts since the last cut.
    spent: Vec<Box<Job>>,
    verdicts: Vec<Verdict>,
    /// The sum of the times at which those jobs joined it.
    included_at: Duration,
    /// Verdicts that wait for [`Self::confirmed`].
    confirming: Option<Vec<Verdict>>,
    unvouched: Unvouched,
    unapplied: VecDeque<Unapplied>,
    cut_at: Duration,
    published_at: Duration,
    tallies: Tallies,
}

impl Executor {
    pub fn new(options: Options, spec: &ChainSpec, lessons: &Lessons, now: Duration) -> Self {
        Self {
            reports: Vec::new(),
            now,
            machine: (lessons.machine)(spec),
            barred: Vec::new(),
            options,
            coinbase: Key::Account(spec.coinbase),
            unix_ms: 0,
            load: Load::default(),
            turn: Turn::default(),
            recalled: HashSet::default(),
            ready: Ready::default(),
            stuck: Stuck::default(),
            lanes: Lanes::default(),
            confirmer: Confirmer::new(lessons),
            trace: Trace::default(),
            second_tries: SecondTries::default(),
            pending: Pending::new(spec.first_rules().block_gas_limit, &options),
            spent: Vec::new(),
            verdicts: Vec::new(),
            included_at: Duration::ZERO,
            confirming: None,
            unvouched: Unvouched::default(),
            unapplied: VecDeque::new(),
            cut_at: now,
            published_at: now,
            tallies: Tallies::default(),
        }
    }

    /// Empties a batch that left admission `at` that time.
    pub fn take(&mut self, orders: &mut Vec<Order>, at: Duration) {
        self.now = self.now.max(at);
        for order in orders.drain(..) {
            match order {
                Order::Run(job) => self.ready.push(job),
                Order::Release(job) => self.ready.push_released(job),
                Order::Stuck(job) => self.take_stuck(job),
                Order::Recall(seat) => {
                    self.recalled.insert(seat);
                    self.reports.push(Report::Recalled(seat));
                }
                Order::Forget(seat) => _ = self.recalled.remove(&seat),
                Order::Judge(source, refusal) => self.judge(source, refusal, Vec::new()),
                Order::Applied { number, pinned } => self.applied(number, &pinned),
                Order::Load(load) => self.load = load,
            }
        }
    }

    /// Returns whether it may take [steps](Self::step), which [`Self::end_steps`] follows in any case.
    pub fn begin_turn(&mut self, host: &mut impl ExecutorHost) -> bool {
        self.barred.retain(|(_, until)| self.now < *until);
        self.give_up_stuck();
        let could_work = self.keep_time(host) && !self.is_paused() && !self.load.is_flight_full;
        self.turn = Turn { unix_ms: self.unix_ms, could_work, ..Turn::default() };
        could_work
    }

    /// Returns whether this turn executed anything.
    pub fn end_steps(&mut self, host: &mut impl ExecutorHost) -> bool {
        if self.turn.could_work {
            self.run_stuck(host);
        }
        self.reports.push(Report::Turn(Turn { is_paused: self.is_paused(), ..self.turn }));
        self.turn.has_worked
    }

    pub fn end_turn(&mut self, host: &mut impl ExecutorHost) {
        self.end_block_if_due(host);
        self.ask_to_vouch(host);
        if self.now >= self.published_at + SAMPLE_INTERVAL || !self.load.is_busy {
            self.published_at = self.now;
            self.tallies.publish();
        }
    }

    /// A key's value, if a transaction that the cache lacks may have written it.
    pub fn uncommitted(&self, key: &Key) -> Option<&Value> {
        self.pending.get(key, KeyHash::of(key))
    }

    pub fn run_ahead(&self) -> u64 {
        self.confirmer.run_ahead
    }

    /// Whether it has no open block, and owes no verdict.
    pub fn is_empty(&self) -> bool {
        !self.is_busy() && self.unvouched.len() + self.recalled.len() == 0
    }

    pub fn is_busy(&self) -> bool {
        let has_reports = self.reports.iter().any(|report| !matches!(report, Report::Turn(_)));
        self.pending.open_len() > 0 || !self.verdicts.is_empty() || has_reports
    }

    fn has_payments(&self) -> bool {
        self.now < self.load.quiet_at
    }
}
