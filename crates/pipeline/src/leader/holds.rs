//! Jobs whose nonce is early. Eight followers reorder one sender's transactions, so a gap usually
//! closes within milliseconds. A hold lasts for as long as its sender makes progress.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::time::Duration;

use alloy_primitives::Address;
use foldhash::HashMap;

use super::Leader;
use super::admission::{Cause, SENDER_COUNT_MAX};
use super::intake::PACK_BYTES_MAX;
use super::job::Job;
use crate::planted::{self, Bug};
use crate::protocol::{Offer, Reply};
use crate::warm::Tier;

/// A sender that has stood this long, with nothing else on its way, waits for a nonce that the
/// leader does not have. Its jobs leave the backlog, and their clients get their hashes.
const STUCK_AFTER: Duration = Duration::from_millis(25);
/// After this long that is so whatever else is on its way.
const COLD_AFTER: Duration = Duration::from_millis(250);
/// Their packs are kept while the nonce is on its way, and otherwise for as long as a client may take
/// to send it again; but only while all packs take less than this.
const PACKS_KEPT_FOR: Duration = Duration::from_secs(1);
const HELD_PACK_BYTES_MAX: usize = PACK_BYTES_MAX * 3 / 8;
/// How long the nonce may take to come: if nothing else is on its way, and at most.
const HOLD_TIME: Duration = Duration::from_secs(5);
const HOLD_TIME_MAX: Duration = Duration::from_secs(60);
/// Room for jobs whose clients have their hashes. Past it, others are refused before they get one.
const ANNOUNCED_BYTES_MAX: usize = 48 << 20;
/// Jobs of one sender that are warmed again together, once its gap has closed.
const REWARMED_MAX: usize = 512;

/// A nonce and a serial number: rivals for one nonce are all held, in the order they came.
type Place = (u64, u64);

/// One sender's held jobs.
struct Gap {
    id: u64,
    jobs: BTreeMap<Place, Box<Job>>,
    expected: u64,
    progress_at: Duration,
    /// The places of jobs that have yet to be announced, and to lose their packs. Some have left.
    new: Vec<Place>,
    warm: Vec<Place>,
    /// The expected nonce was put off, and its gateway will offer it again.
    is_put_off: bool,
}

#[derive(Default)]
pub(super) struct Holds {
    gaps: HashMap<Address, Gap>,
    /// When to look at each gap next, in order.
    reviews: VecDeque<(Duration, Address, u64)>,
    serial: u64,
    pub announced_bytes: usize,
}

impl Holds {
    pub fn insert(&mut self, job: Box<Job>, expected: u64, now: Duration) {
        self.serial += 1;
        let (id, sender) = (self.serial, job.sender);
        let gap = self.gaps.entry(sender).or_insert_with(|| {
            self.reviews.push_back((now + STUCK_AFTER, sender, id));
            let jobs = BTreeMap::new();
            Gap {
                id,
                jobs,
                expected,
                progress_at: now,
                new: Vec::new(),
                warm: Vec::new(),
                is_put_off: false,
            }
        });
        let place = (job.transaction.nonce(), id);
        gap.new.push(place);
        gap.jobs.insert(place, job);
    }

    /// The sender's nonce has become `nonce`. Hands over the jobs that no longer wait.
    pub fn release(
        &mut self,
        sender: &Address,
        nonce: u64,
        now: Duration,
        mut ready: impl FnMut(Box<Job>),
    ) {
        let Some(gap) = self.gaps.get_mut(sender) else { return };
        (gap.expected, gap.is_put_off) = (nonce, false);
        if !planted::has(Bug::IgnoreProgress) {
            gap.progress_at = now;
        }
        while let Some(first) = gap.jobs.first_entry().filter(|first| first.key().0 <= nonce) {
            ready(first.remove());
        }
        match gap.jobs.first_key_value() {
            Some((_, next)) => next.prefetch(),
            None => drop(self.gaps.remove(sender)),
        }
    }

    pub fn put_off(&mut self, offer: &Offer) {
        if let Some(gap) = self.gaps.get_mut(&offer.sender) {
            gap.is_put_off |= offer.nonce == gap.expected;
        }
    }

    /// Takes the sender's next jobs that need warming again, so that their reads overlap.
    pub fn take_cold(&mut self, sender: &Address, fresh_from: u64) -> Vec<Box<Job>> {
        let Some(gap) = self.gaps.get_mut(sender) else { return Vec::new() };
        let end = (gap.expected.saturating_add(REWARMED_MAX as u64), 0);
        let is_cold = |job: &Job| job.pack.is_none() || job.label.seen_at < fresh_from;
        let cold = gap.jobs.extract_if(..end, |_, job| job.tier != Tier::Slow && is_cold(job));
        cold.map(|(_, job)| job).collect()
    }

    pub fn take_if(&mut self, is_taken: impl Fn(&Job) -> bool) -> Vec<Box<Job>> {
        let mut taken = Vec::new();
        for gap in self.gaps.values_mut() {
            taken.extend(gap.jobs.extract_if(.., |_, job| is_taken(job)).map(|(_, job)| job));
        }
        taken
    }
}

impl Leader {
    pub(super) fn review_holds(&mut self) {
        let now = self.now;
        while let Some((_, sender, id)) = self.holds.reviews.pop_front_if(|(due, ..)| *due <= now) {
            if self.holds.gaps.get(&sender).is_none_or(|gap| gap.id != id) {
                continue;
            }
            let mut gap = self.holds.gaps.remove(&sender).expect("it was just found");
            self.review(&sender, &mut gap);
            if !gap.jobs.is_empty() {
                self.holds.gaps.insert(sender, gap);
                self.holds.reviews.push_back((now + STUCK_AFTER, sender, id));
            }
        }
    }

    fn review(&mut self, sender: &Address, gap: &mut Gap) {
        gap.new.retain(|(nonce, _)| *nonce > gap.expected);
        gap.warm.retain(|(nonce, _)| *nonce > gap.expected);
        let stood_for = self.now - gap.progress_at;
        let is_alone = self.admission.count_of(sender) == gap.jobs.len() as u64;
        if stood_for < if is_alone { STUCK_AFTER } else { COLD_AFTER } {
            return;
        }
        let time = if is_alone && !gap.is_put_off { HOLD_TIME } else { HOLD_TIME_MAX };
        // A gap that is wider than a sender's share is not waited for at all.
        let reach = if stood_for >= time { 0 } else { SENDER_COUNT_MAX };
        for (_, mut job) in gap.jobs.split_off(&(gap.expected.saturating_add(reach), 0)) {
            job.overdue_for = Some(gap.expected);
            self.ready.push(job);
        }
        // A hash would promise a receipt, which rests on the client's sending that nonce again.
        let was_shed = self.admission.has_shed(sender, gap.expected, self.now);
        let is_cold = stood_for >= COLD_AFTER;
        // Behind a nonce that is only queued, work that was thrown away would be done again, and so
        // lengthen that queue.
        let is_coming = self.admission.is_coming(sender, gap.expected);
        let is_given_up = is_cold && !is_coming;
        let drops_packs = !is_coming && stood_for >= PACKS_KEPT_FOR
            || is_cold && self.intake.pack_bytes > HELD_PACK_BYTES_MAX;
        if was_shed && is_given_up {
            self.admission.confirm_shed(sender, gap.expected, self.now);
        }
        let mut places = take(&mut gap.new);
        if drops_packs {
            places.append(&mut gap.warm);
        }
        for place in places {
            let Some(job) = gap.jobs.get_mut(&place) else { continue };
            self.admission.set_aside(&mut job.label.admitted);
            if drops_packs {
                self.drop_pack(job);
            }
            if !job.is_announced && was_shed && !is_given_up {
                gap.new.push(place);
                continue;
            }
            gap.warm.extend((!drops_packs).then_some(place));
            let is_full = self.holds.announced_bytes + job.label.bytes > ANNOUNCED_BYTES_MAX;
            let offer = job.label.admitted.offer;
            if job.is_announced {
                continue;
            } else if offer.patient
                || !(was_shed || is_full) && self.admission.promise(&offer, gap.expected)
            {
                self.holds.announced_bytes += job.label.bytes;
                (job.is_announced, job.label.admitted.offer.patient) = (true, true);
                self.reply(&job.label, Reply::Held);
            } else {
                let job = gap.jobs.remove(&place).expect("it was just found");
                self.shed(job, if was_shed { Cause::EarlierNonce } else { Cause::Holds });
            }
        }
    }
}
