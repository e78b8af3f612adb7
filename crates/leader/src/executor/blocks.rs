//! When the open block ends, and how far execution may run ahead of the blocks that have passed.

use std::mem::take;
use std::time::Duration;

use forewarn_protocol::planted::{self, Bug};

use super::Executor;
use super::verdicts::Verdict;
use crate::ExecutorHost;
use crate::exchange::Report;
use crate::tallies::Stage;

/// The least time between blocks. Every block costs each node a write, an fsync and several
/// wake-ups, whatever it holds. After a quiet spell a block is cut at once.
const BLOCK_INTERVAL: Duration = Duration::from_millis(3);
/// Each transaction lengthens it by this, because a busier node has less CPU to spare.
const BLOCK_INTERVAL_STEP: Duration = Duration::from_micros(10);
/// But sealing, sending, decoding and checking each take a whole block, so a millisecond more costs a payment
/// about three. So it ends at this, or a quarter of the backlog's time: only a leader that falls behind makes
/// long blocks.
const BLOCK_INTERVAL_CALM_MAX: Duration = Duration::from_millis(3);
const BLOCK_INTERVAL_MAX: Duration = Duration::from_millis(14);
/// Execution pauses while blocks that are cut and not applied are older or larger than this, or
/// this many refusals wait for them. That bounds uncommitted state, and moves the wait to admission.
const UNAPPLIED_AGE_MAX: Duration = Duration::from_millis(200);
const UNAPPLIED_BYTES_MAX: usize = 24 << 20;
const REFUSALS_WAITING_MAX: usize = 8192;
/// A block that was open across a longer gap in time, such as a pause of the machine, takes no more.
const TIME_JUMP_MS_MAX: u64 = 500;

/// A block that is cut and not applied.
pub(super) struct Unapplied {
    cut_at: Duration,
    transactions: u32,
    bytes: usize,
    verdicts: Vec<Verdict>,
}

impl Executor {
    /// The cache now holds the state after block `number`.
    pub(super) fn applied(&mut self, number: u64, pinned: &[u64]) {
        for _ in self.pending.applied_through()..number {
            let block =
                self.unapplied.pop_front().expect("this term cut every block since its start");
            self.reports.push(Report::Passed);
            self.tallies.commit_delay.set(self.now - block.cut_at);
            self.tallies.stages[Stage::Committing as usize] +=
                (self.now - block.cut_at) * block.transactions;
            self.release(block.verdicts);
        }
        self.pending.applied(number, pinned);
    }

    /// Answers [`ExecutorHost::confirm`].
    pub fn confirmed(&mut self) {
        let verdicts = self.confirming.take().unwrap_or_default();
        self.release(verdicts);
    }

    /// Returns whether there is a time to execute at. Starts each idle second with an empty block,
    /// so that the head's time is never old.
    pub(super) fn keep_time(&mut self, host: &mut impl ExecutorHost) -> bool {
        let Some(unix_ms) = host.unix_ms() else { return false };
        if self.pending.open_len() > 0 && unix_ms > self.unix_ms + TIME_JUMP_MS_MAX {
            self.cut(host);
        }
        let is_new_second = unix_ms / 1000 != self.unix_ms / 1000;
        self.unix_ms = unix_ms;
        self.follow_rules(host);
        let is_idle = self.pending.open_len() == 0 && self.unapplied.is_empty();
        if is_new_second && is_idle && !host.is_halted() {
            if self.is_too_soon() { self.pending.owe_block_after(unix_ms) } else { self.cut(host) }
        }
        true
    }

    fn is_too_soon(&self) -> bool {
        self.now < self.cut_at + self.options.min_block_interval
    }

    /// Jobs under way need no care at a change: whatever was computed ahead names the rules that it
    /// assumed, and is not used under others.
    fn follow_rules(&mut self, host: &mut impl ExecutorHost) {
        let time_ms = self.unix_ms.max(self.pending.time_ms());
        let Some(rules) = host.rules_at(time_ms).filter(|it| Some(*it) != self.pending.rules())
        else {
            return;
        };
        if self.pending.open_len() > 0 {
            self.cut(host);
        }
        self.pending.set_rules(rules, time_ms);
        // Clients and followers learn the rules from blocks.
        if !host.is_halted() {
            self.pending.owe_block_after(time_ms);
        }
    }

    pub(super) fn is_paused(&self) -> bool {
        let is_old = |block: &Unapplied| self.now > block.cut_at + UNAPPLIED_AGE_MAX;
        self.unapplied.front().is_some_and(is_old)
            || self.unapplied.iter().map(|block| block.bytes).sum::<usize>() > UNAPPLIED_BYTES_MAX
            || self.verdicts.len() + self.unvouched.len() >= REFUSALS_WAITING_MAX
    }

    pub(super) fn end_block_if_due(&mut self, host: &mut impl ExecutorHost) {
        let interval = BLOCK_INTERVAL + BLOCK_INTERVAL_STEP * self.pending.open_len() as u32;
        let limit = BLOCK_INTERVAL_CALM_MAX.max(self.load.line / 4);
        let is_due = self.now >= self.cut_at + interval.min(limit).min(BLOCK_INTERVAL_MAX);
        if is_due && !self.is_too_soon() {
            self.end_block(host);
        }
    }

    /// Cuts the open block. With none coming, a blank entry confirms the verdicts instead.
    fn end_block(&mut self, host: &mut impl ExecutorHost) {
        if self.pending.open_len() > 0 || self.pending.owes_block() && !host.is_halted() {
            self.cut(host);
        } else if !self.verdicts.is_empty()
            && !self.pending.owes_block()
            && self.unapplied.is_empty()
            && self.confirming.is_none()
        {
            (self.confirming, self.cut_at) = (Some(take(&mut self.verdicts)), self.now);
            host.confirm();
        }
    }

    pub(super) fn cut(&mut self, host: &mut impl ExecutorHost) {
        if planted::has(Bug::RefuseAtOnce) {
            let verdicts = take(&mut self.verdicts);
            self.release(verdicts);
        }
        let transactions = self.pending.open_len() as u32;
        let (cut, bytes) = self.pending.cut(self.unix_ms);
        self.cut_at = self.now;
        self.tallies.stages[Stage::Open as usize] +=
            self.now * transactions - take(&mut self.included_at);
        let verdicts = take(&mut self.verdicts);
        self.unapplied.push_back(Unapplied { cut_at: self.now, transactions, bytes, verdicts });
        self.reports.push(Report::Cut);
        let next = Vec::with_capacity(self.spent.len() * 5 / 4);
        host.seal(cut, std::mem::replace(&mut self.spent, next));
    }
}
