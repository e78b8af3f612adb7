//! The thread that takes a difference to the dispute, once its block is applied. Such a block has passed against
//! this node's verdict, or replaces the state root, which has no shares.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use forewarn_check::{Finding, Mark};
use forewarn_ledger::Ledger;
use forewarn_types::Niceness;
use metrics::gauge;
use tokio::sync::watch;

use super::desk::Desk;
use crate::live::dispute::Event;
use crate::live::message::Question;
use crate::live::whole::{count, last_accepted};
use crate::live::{Alarm, TICK};

const STEP: Duration = Duration::from_millis(50);
const FINDINGS_MAX: usize = 16;

pub(in crate::live) struct Objector {
    desk: Arc<Desk>,
    alarm: watch::Receiver<Option<Alarm>>,
    events: Sender<Event>,
    /// Each with when it was last raised. That of a block which is not applied means nothing yet: the state may
    /// have followed a rival.
    findings: BTreeMap<Mark, (Box<Finding>, Option<Instant>)>,
}

/// The last block that is applied, and that no alarm puts in doubt.
pub(in crate::live) fn last_sound(ledger: &Ledger, alarm: Option<&Alarm>) -> u64 {
    match alarm {
        None => ledger.head_number(),
        Some(Alarm::Halted(cause)) => ledger.head_number().min(cause.block.saturating_sub(1)),
        Some(Alarm::Damaged(_)) => 0,
    }
}

impl Objector {
    pub fn new(
        desk: Arc<Desk>,
        alarm: watch::Receiver<Option<Alarm>>,
        events: Sender<Event>,
    ) -> Self {
        Self { desk, alarm, events, findings: BTreeMap::new() }
    }

    pub fn run(mut self, stopped: &Receiver<()>) {
        Niceness::Api.set();
        loop {
            self.step();
            if stopped.recv_timeout(STEP) != Err(RecvTimeoutError::Timeout) {
                return;
            }
        }
    }

    /// The first is raised again each second, until it has led to an alarm.
    fn step(&mut self) {
        for (block, finding) in self.desk.take_findings() {
            self.findings.entry(block).or_insert((finding, None));
            if self.findings.len() > FINDINGS_MAX {
                self.findings.pop_last();
            }
        }
        let ledger = &self.desk.ledger;
        let (sound, accepted) =
            (last_sound(ledger, self.alarm.borrow().as_ref()), last_accepted(ledger));
        gauge!("forewarn_audit_checked_block").set(sound as f64);
        let hash_of =
            |number| ledger.block_hash(number).or_else(|| Some(ledger.block(number).ok()??.hash));
        self.findings.retain(|block, _| {
            Some(block.number) > accepted && hash_of(block.number).is_none_or(|it| it == block.hash)
        });
        let first = self.findings.iter_mut().next().filter(|(it, _)| it.number <= sound);
        let Some((&Mark { number, hash }, (finding, raised_at))) = first else { return };
        match raised_at {
            None => count("differed"),
            Some(at) if at.elapsed() < TICK => return,
            Some(_) => {}
        }
        *raised_at = Some(Instant::now());
        let (head, doubted) = (ledger.head_number(), finding.doubted);
        let question = Question { block: number, hash, head, doubted };
        let _ =
            self.events.try_send(Event::Found { question, difference: finding.difference.clone() });
    }
}
