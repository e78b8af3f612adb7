//! The thread that makes the core's writes durable, in order. Entries that arrive during one sync
//! share the next.
//!
//! A block's own commit shows nobody anything: all wait for its pass, which follows within milliseconds. So
//! both are written at once. That saves a sync, an acknowledgement and a commit notice for each node and
//! block. To the core it is only a slower disk.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use forewarn_block::Escrow;
use forewarn_consensus::LogWrite;
use forewarn_log::LogWriter;
use forewarn_types::Entry;
use metrics::{counter, histogram};
use parking_lot::MutexGuard;

use crate::driver::Driver;

/// Of entries in one write. A longer one would hold back the acknowledgement of its first.
const GROUP_BYTES_MAX: usize = 4 << 20;
/// Past this a follower takes no more entries. A leader is bounded by its proposer, and resigns
/// when its disk stalls.
const QUEUE_BYTES_MAX: usize = 64 << 20;
/// Far longer than a leader waits before it resigns, because a stalled node turns clients away.
pub const HUNG_MS: u64 = 10_000;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a block waits for a pass, before it is written alone. Half a heartbeat.
const HELD_MAX: Duration = Duration::from_millis(25);
/// More would make the pass's write longer by more than a sync takes.
const HELD_BYTES_MAX: usize = 512 << 10;
const IDLE_POLL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct WriteQueue {
    groups: VecDeque<Group>,
    bytes: usize,
}

struct Group {
    /// The last of the writes merged here.
    ticket: u64,
    write: LogWrite,
    bytes: usize,
    /// When the first came.
    since: Instant,
}

impl Group {
    fn awaits_pass(&self) -> bool {
        matches!(&self.write, LogWrite::Append(entries) if entries.iter().all(Escrow::needs_pass))
    }
}

impl WriteQueue {
    pub fn push(&mut self, ticket: u64, write: LogWrite) {
        let bytes = match &write {
            LogWrite::Append(entries) => entries.iter().map(Entry::weight_bytes).sum(),
            LogWrite::Term(_) | LogWrite::Copied | LogWrite::TruncateAfter(_) => 0,
        };
        self.bytes += bytes;
        // Terms only rise. A slow disk would otherwise work through those of every failed election.
        if matches!(write, LogWrite::Term(_)) {
            self.groups.pop_back_if(|last| matches!(last.write, LogWrite::Term(_)));
        }
        if let Some(last) = self.groups.back_mut().filter(|last| last.bytes < GROUP_BYTES_MAX)
            && let (LogWrite::Append(earlier), LogWrite::Append(entries)) =
                (&mut last.write, &write)
        {
            earlier.extend_from_slice(entries);
            (last.ticket, last.bytes) = (ticket, last.bytes + bytes);
        } else {
            self.groups.push_back(Group { ticket, write, bytes, since: Instant::now() });
        }
    }

    /// `None` unless all that waits is blocks, and they may go on waiting for a pass.
    fn held_until(&self, now: Instant) -> Option<Instant> {
        let only = self.groups.front().filter(|_| self.groups.len() == 1)?;
        let due = only.since + HELD_MAX;
        (only.awaits_pass() && only.bytes <= HELD_BYTES_MAX && now < due).then_some(due)
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= QUEUE_BYTES_MAX
    }

    /// The highest index at which the disk holds, and will go on holding, this node's entry.
    fn settled(&self, log_end: u64) -> u64 {
        self.groups.iter().fold(log_end, |settled, group| match group.write {
            LogWrite::TruncateAfter(index) => settled.min(index),
            LogWrite::Term(_) | LogWrite::Copied | LogWrite::Append(_) => settled,
        })
    }
}

impl Driver {
    /// The next append would do it, but there may be none.
    fn seal_if_asked(&self, log: &mut LogWriter) {
        if log.is_asked_to_seal() {
            self.stalled_at_ms.store(self.now_ms() + HUNG_MS, Relaxed);
            log.seal_if_asked().unwrap_or_else(|error| tracing::warn!("cannot seal: {error}"));
            self.stalled_at_ms.store(u64::MAX, Relaxed);
        }
    }

    /// A write that fails is tried until it works, so a full disk only makes this node lag.
    pub fn run_writer(&self, mut log: LogWriter) {
        let durations = histogram!("forewarn_log_write_seconds");
        let failures = counter!("forewarn_log_write_failures_total");
        let mut state = self.state.lock();
        while !state.stopped {
            if let Some(due) = state.writes.held_until(Instant::now()) {
                self.wake.writer.wait_until(&mut state, due);
                continue;
            }
            let Some(group) = state.writes.groups.pop_front() else {
                if self.wake.writer.wait_for(&mut state, IDLE_POLL).timed_out() {
                    MutexGuard::unlocked(&mut state, || self.seal_if_asked(&mut log));
                }
                continue;
            };
            let result = MutexGuard::unlocked(&mut state, || {
                self.stalled_at_ms.fetch_min(self.now_ms() + HUNG_MS, Relaxed);
                let started = Instant::now();
                log.apply(&group.write).inspect(|()| durations.record(started.elapsed()))
            });
            match result {
                Ok(()) => {
                    self.stalled_at_ms.store(u64::MAX, Relaxed);
                    if self.write_failure.lock().take().is_some() {
                        tracing::info!("the log takes writes again");
                    }
                    state.writes.bytes -= group.bytes;
                    let settled = state.writes.settled(self.log.end().index);
                    state.tail.trim(settled);
                    self.step(&mut state, |state, now_ms| state.core.flushed(now_ms, group.ticket));
                }
                Err(error @ forewarn_log::Error::OutOfOrder { .. }) => panic!("{error}"),
                Err(error) => {
                    failures.increment(1);
                    if self.write_failure.lock().is_none() {
                        tracing::error!("cannot write the log, and will keep trying: {error}");
                    }
                    *self.write_failure.lock() = Some(error);
                    self.stalled_at_ms.store(0, Relaxed);
                    state.writes.groups.push_front(group);
                    self.step(&mut state, |state, now_ms| state.core.write_failed(now_ms));
                    MutexGuard::unlocked(&mut state, || std::thread::sleep(RETRY_DELAY));
                }
            }
        }
    }
}

#[test]
fn a_term_replaces_only_the_one_that_waits_just_before_it() {
    use LogWrite::{Term, TruncateAfter};
    let mut queue = WriteQueue::default();
    let writes = [Term(1), Term(2), TruncateAfter(7), Term(3), Term(4)];
    (1..).zip(writes).for_each(|(ticket, write)| queue.push(ticket, write));
    let left = Vec::from_iter(queue.groups.into_iter().map(|it| (it.ticket, it.write)));
    assert_eq!(left, [(2, Term(2)), (3, TruncateAfter(7)), (5, Term(4))]);
}

#[test]
fn blocks_wait_for_a_pass_but_not_for_long_nor_if_they_are_large() {
    use forewarn_types::{LogId, Payload};
    let block = |bytes| Payload::Block { number: 1, bytes: vec![0; bytes].into() };
    let append =
        |payload| LogWrite::Append(vec![Entry { id: LogId { term: 1, index: 1 }, payload }]);
    for (next, is_held) in [
        (append(block(100)), true),
        (append(block(HELD_BYTES_MAX)), false),
        (append(Payload::Pass { through: 1 }), false),
        (LogWrite::Term(2), false),
    ] {
        let (mut queue, began) = (WriteQueue::default(), Instant::now());
        queue.push(1, append(block(100)));
        let due = queue.held_until(began).unwrap();
        queue.push(2, next);
        assert_eq!([began, due].map(|now| queue.held_until(now)), [is_held.then_some(due), None]);
    }
}
