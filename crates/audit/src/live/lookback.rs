//! In a halt, checks the blocks before the wrong one that nobody has checked, on a thread of low priority.
//!
//! The fault may be older than the block that showed it. A difference goes the way of any other, and so moves
//! the halt back. Each follower checks them all, newest first, so none depends on another's progress.

use std::ops::Range;
use std::sync::Arc;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, TryRecvError};
use forewarn_ledger::Ledger;
use forewarn_types::{Niceness, NodeId};
use tokio::sync::watch;

use super::alarm::Halt;
use super::dispute::Event;
use super::message::Question;
use super::shares::Desk;
use super::whole::{StateRoots, examine_with};
use super::{Alarm, Cluster, TICK};
use crate::{Difference, Error, Result};

/// These are checked oldest first, so that each state root costs only its block's writes.
const STEP_BLOCKS: u64 = 256;
/// Of a block that cannot be read, or whose difference no second follower judges. Earlier ones wait meanwhile.
const TRIES_MAX: usize = 30;

pub(super) struct Lookback {
    pub id: NodeId,
    pub ledger: Ledger,
    pub desk: Arc<Desk>,
    pub cluster: Arc<dyn Cluster>,
    pub alarm: watch::Receiver<Option<Alarm>>,
    pub halt: watch::Receiver<Halt>,
    pub events: Sender<Event>,
}

impl Lookback {
    pub fn run(self, stopped: &Receiver<()>) {
        Niceness::Upkeep.set();
        // The blocks that this node has been through. A later halt begins after an acceptance of them all.
        let mut seen = 0..0;
        while pause(stopped) {
            while let Some(step) = next_step(self.unchecked(), self.sound(), &mut seen) {
                if !self.check(step.clone(), stopped) {
                    break;
                }
                seen.start = step.start;
            }
        }
    }

    /// The blocks that are still served, and that no operator has accepted. Empty unless this node follows, in a halt.
    fn unchecked(&self) -> Range<u64> {
        let wrong = match &*self.alarm.borrow() {
            Some(Alarm::Halted(cause)) => cause.block,
            _ => return 0..0,
        };
        let before = self.halt.borrow().accepted_through().max(self.ledger.audit_floor());
        let has_all = self.ledger.head_number() + 1 >= wrong;
        if has_all && self.cluster.followers().contains(&self.id) {
            before + 1..wrong
        } else {
            0..0
        }
    }

    fn sound(&self) -> Range<u64> {
        self.desk.news.read().checked.map_or(0..0, |it| it.sound_after + 1..it.through.number + 1)
    }

    /// False if it was interrupted.
    fn check(&self, step: Range<u64>, stopped: &Receiver<()>) -> bool {
        let mut roots = StateRoots::default();
        for number in step {
            for _ in 0..TRIES_MAX {
                let unchecked = self.unchecked();
                if stopped.try_recv() != Err(TryRecvError::Empty) {
                    return false;
                } else if !unchecked.contains(&number) {
                    return !unchecked.is_empty();
                }
                match self.judge(number, &mut roots) {
                    Ok(None) => break,
                    Ok(Some((question, difference))) => {
                        let _ = self.events.try_send(Event::Found { question, difference });
                    }
                    Err(Error::Ledger(error)) if !error.may_pass() => {
                        tracing::warn!("block {number} cannot be checked: {error}");
                        break;
                    }
                    Err(error) => tracing::warn!("could not check block {number}: {error}"),
                }
                pause(stopped);
            }
        }
        true
    }

    fn judge(&self, number: u64, roots: &mut StateRoots) -> Result<Option<(Question, Difference)>> {
        let (block, head) = (self.ledger.committed_block(number)?, self.ledger.head_number());
        match examine_with(&self.ledger, &block, roots) {
            Err(Error::Difference(difference)) => Ok(Some((
                Question { block: number, hash: block.hash, head, doubted: None },
                difference,
            ))),
            verdict => verdict.map(|()| None),
        }
    }
}

/// False once it is stopped.
fn pause(stopped: &Receiver<()>) -> bool {
    stopped.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout)
}

/// The newest of the `unchecked` blocks that are neither `sound` nor `seen`.
fn next_step(
    unchecked: Range<u64>,
    sound: Range<u64>,
    seen: &mut Range<u64>,
) -> Option<Range<u64>> {
    if unchecked.end > seen.end {
        *seen = unchecked.end..unchecked.end;
    }
    let mut end = seen.start.min(unchecked.end);
    if sound.contains(&end.checked_sub(1)?) {
        end = sound.start;
    }
    Some(end.saturating_sub(STEP_BLOCKS).max(unchecked.start)..end).filter(|it| !it.is_empty())
}

#[test]
fn steps_go_back_past_sound_blocks_and_begin_again_in_a_later_halt() {
    let mut seen = 0..0;
    let mut step =
        |unchecked| next_step(unchecked, 700..1000, &mut seen).inspect(|it| seen.start = it.start);
    assert_eq!(step(0..0), None);
    assert_eq!(step(11..1000), Some(444..700));
    // The halt has moved back.
    assert_eq!(step(11..500), Some(188..444));
    assert_eq!(step(0..0), None);
    assert_eq!([step(11..500), step(11..500)], [Some(11..188), None]);
    assert_eq!([step(1001..1100), step(1001..1100)], [Some(1001..1100), None]);
}
