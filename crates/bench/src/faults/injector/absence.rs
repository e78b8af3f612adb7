//! How long a member has been away, over faults that follow each other.
//!
//! A cold start counts a member that had been away for over 5 s together with the lost disks. So a
//! blackout must count it among its faults too, though the member already answers again.

use std::time::{Duration, Instant};

/// Less than the nodes' 5 s, which they count from the last message before the fault.
const LONG: Duration = Duration::from_secs(4);
/// For a member to record a block, and for the others to hear of it.
const NOTING: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub(super) struct Absence {
    since: Option<Instant>,
    /// The best head when its fault had ended.
    goal: Option<u64>,
    passed_at: Option<Instant>,
}

impl Absence {
    pub fn note_fault(&mut self, now: Instant) {
        *self = Self { since: self.since.or(Some(now)), ..Self::default() };
    }

    pub fn note_head(&mut self, head: u64, best: u64, now: Instant) {
        if self.since.is_some()
            && head > *self.goal.get_or_insert(best)
            && now >= *self.passed_at.get_or_insert(now) + NOTING
        {
            *self = Self::default();
        }
    }

    pub fn is_long(&self, now: Instant) -> bool {
        self.since.is_some_and(|since| now > since + LONG)
    }
}

#[test]
fn faults_add_up_until_the_member_has_a_new_block() {
    let (mut absence, start) = (Absence::default(), Instant::now());
    let at = |seconds| start + Duration::from_secs(seconds);
    absence.note_fault(at(0));
    absence.note_head(10, 50, at(3));
    assert!(!absence.is_long(at(3)));
    absence.note_fault(at(3));
    absence.note_head(10, 80, at(5));
    absence.note_head(81, 90, at(6));
    assert!(absence.is_long(at(6)));
    absence.note_head(95, 95, at(7));
    assert!(!absence.is_long(at(7)));
}
