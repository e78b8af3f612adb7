//! The leader of one term: the one place where order and results are decided.
//!
//! ```text
//! admission   Upward -> rule -> queue -> [prepare] -.     .-> early nonce: held in its window
//!                                                   |     |   cold pack:   [prepare] again
//!                                            orders |     |   out of time: next tier, [rehearse]
//!                                                   v     | reports
//! executor                                 ready -> attempt -> pending -> [seal]
//!                                                     '-> cold key: lanes
//! ```
//!
//! Both parts are deterministic state machines, and share only the batches of `exchange`. Their hosts run the
//! bracketed steps on other threads and lend them the cache, so they never wait for a read. All uncommitted
//! state is inside the executor, and dropping it leaves no trace.

#![forbid(unsafe_code)]
#![allow(clippy::vec_box, reason = "a job is large, and moves from queue to queue")]

mod admission;
mod ahead;
pub mod drive;
mod exchange;
mod executor;
mod forecast;
mod host;
mod job;
mod prepare;
mod seal;
mod tallies;
#[cfg(feature = "testing")]
pub mod testing;

use std::time::Duration;

use alloy_primitives::B256;
use forewarn_evm::Machine;
use forewarn_protocol::Upward;
use forewarn_types::{ChainSpec, Key, NodeId, Value, Warming};
use forewarn_warm::Lessons;

use self::admission::Admission;
pub use self::admission::CAPACITY_ASSUMED;
pub use self::executor::Premise;
use self::executor::{Executor, Step, TURN_STEPS};
pub use self::host::{AdmissionHost, ExecutorHost, Host};
pub use self::job::Job;
pub use self::prepare::{Prepared, Preparer, Task, rehearse};
pub use self::seal::Cut;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub term: u64,
    pub warming: Warming,
    /// The last leader's [`forewarn_protocol::Wishes::capacity`], since the load is the same.
    pub capacity: u32,
    /// [`CAPACITY_ASSUMED`], except in a simulation, which is too small to exceed that.
    pub capacity_assumed: u32,
    /// The operator's, on top of the usual few milliseconds. A block that is full does not wait for it.
    pub min_block_interval: Duration,
    /// The slow transactions that may run at once.
    pub rehearsals_max: usize,
    /// Written keys that are kept for packs. Beyond this, the oldest packs go stale.
    pub remembered_keys_max: usize,
    /// The committed head, and its time.
    pub head: u64,
    pub head_timestamp_ms: u64,
}

/// Both parts, on one thread.
pub struct Leader {
    admission: Admission,
    executor: Executor,
}

impl Leader {
    pub fn new(options: Options, spec: &ChainSpec, lessons: &Lessons, now: Duration) -> Self {
        Self {
            admission: Admission::new(options, lessons, now),
            executor: Executor::new(options, spec, lessons, now),
        }
    }

    /// For test suites that dictate what our chains keep constant.
    pub fn machine_mut(&mut self) -> &mut Machine {
        &mut self.executor.machine
    }

    /// It drops each of these transactions until that time, since earlier blocks were withdrawn for them.
    pub fn bar(&mut self, barred: Vec<(B256, Duration)>) {
        self.executor.barred = barred;
    }

    /// How many results it has taken from preparers.
    pub fn run_ahead(&self) -> u64 {
        self.executor.run_ahead()
    }

    /// Whether it has no transaction, owes no verdict, and has all its room back.
    pub fn is_empty(&self) -> bool {
        self.admission.is_empty() && self.executor.is_empty()
    }

    /// Whether something will fall due within a millisecond or so, with no further input.
    pub fn is_busy(&self) -> bool {
        self.admission.is_busy() || self.admission.has_orders() || self.executor.is_busy()
    }

    /// Does what is due, for a few hundred microseconds. Returns whether it executed anything.
    pub fn turn(&mut self, host: &mut (impl AdmissionHost + ExecutorHost)) -> bool {
        // What came since the last turn is as old as that.
        self.exchange(host);
        self.executor.now = host.now();
        self.admission.begin_turn(self.executor.now);
        self.exchange(host);
        let steps = if self.executor.begin_turn(host) { TURN_STEPS } else { 0 };
        for _ in 0..steps {
            let step = self.executor.step(host);
            // Each step may release the next of a run of nonces.
            self.exchange(host);
            if step != Step::Brief {
                break;
            }
        }
        let has_worked = self.executor.end_steps(host);
        self.exchange(host);
        self.admission.end_turn(host);
        self.exchange(host);
        self.executor.end_turn(host);
        self.exchange(host);
        self.admission.write_to_gateways(host);
        has_worked
    }

    /// Passes batches both ways, until neither part has more to say.
    #[inline]
    fn exchange(&mut self, host: &mut impl Host) {
        let Self { admission, executor } = self;
        loop {
            if !executor.reports.is_empty() && !host.delays_batch() {
                admission.take(&mut executor.reports, executor.now);
            }
            if admission.orders.is_empty() || host.delays_batch() {
                return;
            }
            executor.take(&mut admission.orders, admission.now);
        }
    }

    pub fn hear(&mut self, node: NodeId, message: Upward, host: &mut impl ExecutorHost) {
        let circumstances = (host.now(), host.is_halted());
        // All that admission reads of the executor, and only for a sender whose nonce it has yet to learn.
        let mut look =
            |key: &Key| self.executor.uncommitted(key).cloned().or_else(|| host.resident(key));
        self.admission.hear((node, message), circumstances, &mut look);
    }

    /// Reports that the link to `node` has broken, so that nobody waits for a credit of its gateway's.
    pub fn link_broke(&mut self, node: NodeId) {
        self.admission.link_broke(node);
    }

    /// Takes what a [`Preparer`] has made of a task.
    pub fn prepared(&mut self, prepared: Prepared) {
        self.admission.prepared(prepared);
    }

    /// [`Self::prepared`] for each.
    pub fn all_prepared(&mut self, all: Vec<Prepared>) {
        self.admission.all_prepared(all);
    }

    /// Takes a job back from [`AdmissionHost::rehearse`].
    pub fn rehearsed(&mut self, job: Box<Job>) {
        self.admission.rehearsed(job);
    }

    /// The cache now holds the state after block `number`.
    pub fn applied(&mut self, number: u64) {
        self.admission.applied(number);
    }

    /// One of [`ExecutorHost::fetch`]'s reads has ended. If it failed, the job that missed it misses again.
    pub fn loaded(&mut self, key: &Key, value: Option<Value>, seen_at: u64) {
        self.executor.loaded(key, value, seen_at);
    }

    /// Answers [`ExecutorHost::confirm`].
    pub fn confirmed(&mut self) {
        self.executor.confirmed();
    }

    /// Answers [`ExecutorHost::vouch`].
    pub fn vouched(&mut self, are_true: &[bool]) {
        self.executor.vouched(are_true);
    }

    /// Takes a transaction as from node 0, without the checks that precede execution. Public test
    /// suites have many that no client of ours could send.
    #[cfg(feature = "testing")]
    pub fn take_checked(
        &mut self,
        transaction: std::sync::Arc<forewarn_types::Transaction>,
        sender: alloy_primitives::Address,
        hint: forewarn_protocol::Hint,
    ) {
        self.admission.take_checked(transaction, sender, hint);
    }
}
