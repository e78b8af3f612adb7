//! Leaves a cluster alone, but for an operator who accepts what is lost. It must then come to rest, and no alarm
//! must mean that all is there.

use std::thread;
use std::time::{Duration, Instant};

use forewarn_types::alarm::Alarm;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::cluster::{Cluster, REAL_PATIENCE};
use super::copies::Lack;
use super::upkeep::TIMING;

/// The roll has gone round by then.
const QUIET_MS: u64 = 5 * TIMING.look;
/// Then an operator looks into an alarm that stands.
const OPERATOR_MS: u64 = 200_000;
const DEADLINE_MS: u64 = 1_500_000;

impl Cluster {
    pub fn run_for(&mut self, ms: u64) {
        let end_ms = self.upkeep.now_ms + ms;
        while self.upkeep.now_ms < end_ms {
            self.tick();
        }
    }

    /// A pass of the scrub and a review of the checkpoints fall due, and every fourth time a new checkpoint.
    pub fn pass_hours(&mut self) {
        self.upkeep.wall_ms += TIMING.scrub + TIMING.scrub / 10;
    }

    /// Until no alarm has stood for a while, and nothing is due. Then each archive must have every period.
    pub fn come_to_rest(&mut self) {
        let (began_ms, mut busy_ms) = (self.upkeep.now_ms, self.upkeep.now_ms);
        while self.upkeep.now_ms < busy_ms + QUIET_MS {
            let alarms = self.standing_alarms();
            assert!(
                self.upkeep.now_ms < began_ms + DEADLINE_MS,
                "{} never comes to rest: {alarms:#?}, {:?}",
                self.tag,
                self.state().archives()
            );
            if !alarms.is_empty() || !self.upkeep.is_idle() {
                busy_ms = self.upkeep.now_ms;
            }
            self.operate(!alarms.is_empty() && self.upkeep.now_ms > began_ms + OPERATOR_MS);
            self.await_archived_index();
            self.tick();
        }
        for place in self.upkeep.places.clone() {
            let lacks = self.lacks(std::slice::from_ref(&place), self.model.periods());
            // Only the scrub sees wrong bytes.
            let spoilt = place.names(false);
            for (period, lack) in (0..).zip(lacks).filter(|it| it.1 == Lack::Objects) {
                let is_spoilt = spoilt
                    .iter()
                    .any(|it| it.contains("/seals/") || it.starts_with(&self.folder_of(period)));
                assert!(
                    is_spoilt || lack <= self.copies.excused(period),
                    "{} has no alarm, and store {} lacks period {period}: {:?}",
                    self.tag,
                    place.number,
                    self.state().archives()
                );
            }
        }
    }

    /// The same after a pass of the scrub, which leaves no period spoilt.
    pub fn scrub(&mut self) {
        // One that is under way may have passed the harm.
        self.come_to_rest();
        self.pass_hours();
        self.come_to_rest();
        // A new checkpoint may have put off the review of the older.
        self.pass_hours();
        self.come_to_rest();
        for place in self.upkeep.places.clone() {
            let lacks = self.lacks(std::slice::from_ref(&place), self.model.periods());
            let is_left = |it: &(u64, Lack)| it.1 > self.copies.excused(it.0).max(Lack::WriteSets);
            let left = (0..).zip(lacks).find(is_left);
            assert_eq!(left, None, "{}'s scrub has passed store {}", self.tag, place.number);
        }
    }

    /// With nothing spoilt, every question gets its answer, once the index has fetched what it needs.
    pub fn must_answer(&mut self, rounds: usize, rng: &mut StdRng) {
        let (began, seed) = (Instant::now(), rng.random());
        while let Some(failure) = self.question(rounds, &mut StdRng::seed_from_u64(seed)) {
            let is_fetching = self.own.ledger.index().lacking() > 0;
            let patience = if is_fetching { REAL_PATIENCE } else { REAL_PATIENCE / 8 };
            assert!(
                began.elapsed() < patience,
                "{}: {failure}: {:?}",
                self.tag,
                self.state().archives()
            );
            self.own.ledger.index().hurry();
            thread::sleep(Duration::from_millis(50));
            self.run_for(TIMING.patience);
        }
    }

    /// Two stay for good: for write sets that another history needs, and for a chain too short after a loss.
    fn standing_alarms(&mut self) -> Vec<Alarm> {
        let mut all = self.alarms();
        let stays = ["keeps write sets", "cannot be restored from yet"];
        all.retain(|alarm| !stays.iter().any(|it| alarm.to_string().contains(it)));
        all
    }

    /// An index that was lost comes from the archive, in real time.
    fn await_archived_index(&self) {
        let index = self.own.ledger.index();
        if index.periods() < self.model.periods() {
            index.hurry();
            thread::sleep(Duration::from_millis(20));
        }
    }
}
