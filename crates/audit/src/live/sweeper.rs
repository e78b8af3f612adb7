//! Executes again, on a thread of low priority, every block that a retired program's bug may have spoiled.
//!
//! Any earlier leader may have had the bug, and any other program may share it. So that is every
//! block which the audit has not found sound.
//! A difference goes the way of any other. The sweep goes on through the halt, to find the first.

use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use forewarn_cluster::{STRIPES, Verdict};
use forewarn_evm::Machine;
use forewarn_ledger::Ledger;
use forewarn_types::{Niceness, NodeId};
use tokio::sync::watch;

use super::dispute::Event;
use super::message::Question;
use super::recall::Recall;
use super::shares::Desk;
use super::whole::{check_old_values, execute_again};
use super::{Alarm, Cluster, TICK};
use crate::{Error, Result};

/// See [`forewarn_cluster::DisabledPaths::round`].
type Round = (usize, u64, Option<u32>);

/// Between looks for work.
const IDLE: Duration = Duration::from_millis(100);

pub(super) struct Sweeper {
    pub id: NodeId,
    pub ledger: Ledger,
    pub recall: Arc<Recall>,
    pub desk: Arc<Desk>,
    pub cluster: Arc<dyn Cluster>,
    pub alarm: watch::Receiver<Option<Alarm>>,
    pub events: Sender<Event>,
}

impl Sweeper {
    pub fn run(self, stopped: &Receiver<()>) {
        Niceness::Upkeep.set();
        let (mut machine, mut pause) = (Machine::new(self.ledger.spec()), Duration::ZERO);
        while stopped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            pause = match self.next() {
                None => IDLE,
                Some((number, round)) => match self.judge(&mut machine, number) {
                    None => TICK,
                    Some(verdict) => {
                        let mut paths = self.recall.paths.lock();
                        if paths.round() == round {
                            paths.sweep.note(number, verdict);
                        }
                        Duration::ZERO
                    }
                },
            };
        }
    }

    /// From this follower's own stripes, and then from those that others have not finished. It
    /// comes with the sweep's round.
    fn next(&self) -> Option<(u64, Round)> {
        let head = self.ledger.head_number();
        if self.recall.paths.lock().unchecked(head) == 0
            || matches!(*self.alarm.borrow(), Some(Alarm::Damaged(_)))
        {
            return None;
        }
        let followers = self.cluster.followers();
        let rank = followers.iter().position(|id| *id == self.id)?;
        let paths = self.recall.paths.lock();
        let candidates = (0..STRIPES).filter_map(|stripe| {
            Some((stripe % followers.len() == rank, paths.sweep.next_in(stripe, head)?))
        });
        Some((candidates.max()?.1, paths.round()))
    }

    /// `None` if the block must be looked at again.
    fn judge(&self, machine: &mut Machine, number: u64) -> Option<Verdict> {
        use forewarn_ledger::Error::{Doubted, OutsideWindow};
        let sound = self.desk.news.read().checked.map(|it| it.sound_after + 1..=it.through.number);
        if let Some(sound) = sound.filter(|sound| sound.contains(&number)) {
            return Some(Verdict::SoundFrom(*sound.start()));
        }
        // Block 0 has no transactions, and no state before it.
        if number > 0 && number <= self.ledger.oldest_state() {
            return Some(Verdict::TooOld);
        }
        let (mut hash, mut doubted) = Default::default();
        let mut check = || -> Result<()> {
            let block = self.ledger.committed_block(number)?;
            hash = block.hash;
            if number > 0 {
                check_old_values(&self.ledger, &block, &mut doubted)?;
                execute_again(&self.ledger, machine, &block)?;
            }
            Ok(())
        };
        match check() {
            Ok(()) => Some(Verdict::SoundFrom(number)),
            // The cluster has halted, or an operator has accepted the block.
            Err(Error::Difference(difference)) if number <= self.ledger.doubted_by_audit() => {
                tracing::error!("a retired program may have served a wrong block: {difference}");
                Some(Verdict::Wrong)
            }
            Err(Error::Difference(difference)) => {
                let head = self.ledger.head_number();
                let question = Question { block: number, hash, head, doubted };
                let _ = self.events.try_send(Event::Found { question, difference });
                None
            }
            Err(Error::Ledger(OutsideWindow { .. })) => Some(Verdict::TooOld),
            Err(Error::Ledger(Doubted { .. })) => Some(Verdict::Unreadable),
            Err(error) => {
                tracing::warn!("could not check block {number}: {error}");
                None
            }
        }
    }
}
