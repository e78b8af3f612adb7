//! Judges this node's wall clock by what the other members say of theirs. It does no I/O and reads
//! no clock.
//!
//! A peer's answer is tied to this node's steady clock, not its wall clock. So the answers stay
//! good across a step here, and the step is judged as soon as it is seen.

use std::collections::BTreeMap;

use forewarn_types::{AgreedClock, Members, Moment, NodeId};

pub(super) const TOLERANCE_MS: u64 = AgreedClock::TOLERANCE_MS;
/// An answer is taken to be from the middle of its round trip, so it errs by at most half of this.
const ROUND_TRIP_MS_MAX: u64 = 2000;
/// How long after its question an answer counts.
const ANSWER_LIFE_MS: u64 = 4000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// A majority of all members agrees, by answers that count until then on the steady clock.
    Agreed { expires_ms: u64 },
    /// A majority answers, but too few agree. `ahead_ms` is against the median of their clocks.
    Disputed { agreeing: usize, ahead_ms: i64 },
    /// No majority answers.
    Unheard,
}

#[derive(Clone, Copy)]
struct Reading {
    /// When this machine booted, by that member's wall clock.
    origin_ms: i64,
    expires_ms: u64,
}

pub(super) struct Survey {
    id: NodeId,
    readings: BTreeMap<NodeId, Reading>,
}

impl Survey {
    pub fn new(id: NodeId) -> Self {
        Self { id, readings: BTreeMap::new() }
    }

    /// `peer` answered with `wall_ms` a question that left at `asked_ms` on the steady clock.
    pub fn hear(&mut self, peer: NodeId, asked_ms: u64, wall_ms: u64, now: Moment) {
        let round_trip_ms = now.steady_ms.checked_sub(asked_ms);
        if let Some(round_trip_ms @ ..=ROUND_TRIP_MS_MAX) = round_trip_ms {
            let origin_ms = Moment { wall_ms, steady_ms: asked_ms + round_trip_ms / 2 }.origin_ms();
            let expires_ms = asked_ms + ANSWER_LIFE_MS;
            self.readings.insert(peer, Reading { origin_ms, expires_ms });
        }
    }

    /// For a link that broke. If that was because this machine was frozen with both its clocks,
    /// nothing else shows that the answers are old.
    pub fn forget(&mut self, peer: NodeId) {
        self.readings.remove(&peer);
    }

    /// How far this node's clock is ahead of the median of those that are heard, its own included.
    pub fn ahead_ms(&self, members: &Members, now: Moment) -> i64 {
        let mut origins: Vec<_> = self.heard(members, now).iter().map(|it| it.origin_ms).collect();
        origins.sort_unstable();
        origins.get(origins.len() / 2).map_or(0, |median| now.origin_ms().saturating_sub(*median))
    }

    /// The latest that the origin of the median of all members' clocks can be, as far as they are heard.
    pub fn latest_origin_ms(&self, members: &Members, now: Moment) -> i64 {
        let mut origins: Vec<_> = self.heard(members, now).iter().map(|it| it.origin_ms).collect();
        origins.sort_unstable();
        origins.into_iter().take(members.majority()).next_back().unwrap_or(now.origin_ms())
    }

    fn heard(&self, members: &Members, now: Moment) -> Vec<Reading> {
        let own = Reading { origin_ms: now.origin_ms(), expires_ms: u64::MAX };
        let reading = |id| if id == self.id { Some(own) } else { self.readings.get(&id).copied() };
        members.ids().filter_map(reading).filter(|it| now.steady_ms < it.expires_ms).collect()
    }

    pub fn judge(&self, members: &Members, now: Moment) -> Verdict {
        let mut readings = self.heard(members, now);
        if readings.len() < members.majority() {
            return Verdict::Unheard;
        }
        readings.retain(|reading| reading.origin_ms.abs_diff(now.origin_ms()) <= TOLERANCE_MS);
        readings.sort_unstable_by_key(|reading| reading.expires_ms);
        match readings.iter().nth_back(members.majority() - 1) {
            Some(reading) => Verdict::Agreed { expires_ms: reading.expires_ms },
            None => Verdict::Disputed {
                agreeing: readings.len(),
                ahead_ms: self.ahead_ms(members, now),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use forewarn_types::Member;
    use proptest::prelude::*;

    use super::*;

    const TRUE_MS: u64 = 1_800_000_000_000;
    const NOW: Moment = Moment { wall_ms: TRUE_MS, steady_ms: 50_000 };
    const YEAR_MS: i64 = 365 * 86_400_000;

    fn members(ids: impl IntoIterator<Item = NodeId>) -> Members {
        Members(ids.into_iter().map(|id| Member::new(id, String::new())).collect())
    }

    /// Node 0's survey, once the nodes from 1 on have answered with these errors.
    fn survey(errors_ms: &[i64]) -> Survey {
        let mut survey = Survey::new(0);
        for (peer, error_ms) in (1..).zip(errors_ms) {
            survey.hear(peer, NOW.steady_ms, TRUE_MS.saturating_add_signed(*error_ms), NOW);
        }
        survey
    }

    fn later(ms: u64) -> Moment {
        Moment { wall_ms: NOW.wall_ms + ms, steady_ms: NOW.steady_ms + ms }
    }

    #[test]
    fn a_minority_that_is_behind_does_not_set_the_latest_time_however_few_are_heard() {
        let behind = Moment { wall_ms: TRUE_MS - 3000, ..NOW };
        for errors_ms in [&[0][..], &[-3000, 0], &[-3000, 0, 0, 0], &[0, 0, YEAR_MS]] {
            let origin_ms = survey(errors_ms).latest_origin_ms(&members(0..5), behind);
            assert_eq!(origin_ms, NOW.origin_ms(), "{errors_ms:?}");
        }
    }

    #[test]
    fn the_majority_is_of_all_members_and_not_of_those_that_answer() {
        let ahead = Moment { wall_ms: TRUE_MS + YEAR_MS as u64, ..NOW };
        let survey = survey(&[YEAR_MS, YEAR_MS, YEAR_MS, 0]);
        let disputed = Verdict::Disputed { agreeing: 4, ahead_ms: 0 };
        assert_eq!(survey.judge(&members(0..9), ahead), disputed);
        assert_eq!(survey.judge(&members(0..11), ahead), Verdict::Unheard);
    }

    #[test]
    fn only_members_count_and_that_goes_for_this_node_too() {
        let survey = survey(&[0, 0, 0, 0]);
        assert!(matches!(survey.judge(&members(2..7), NOW), Verdict::Agreed { .. }));
        assert_eq!(survey.judge(&members(3..8), NOW), Verdict::Unheard);
    }

    #[test]
    fn a_step_is_judged_without_new_answers() {
        let back = Moment { wall_ms: TRUE_MS - 3_600_000, ..NOW };
        let disputed = Verdict::Disputed { agreeing: 1, ahead_ms: -3_600_000 };
        assert_eq!(survey(&[0; 4]).judge(&members(0..5), back), disputed);
    }

    #[test]
    fn an_agreement_ends_with_the_oldest_answer_that_it_needs() {
        let mut survey = survey(&[0; 4]);
        survey.hear(1, later(1000).steady_ms, later(1000).wall_ms, later(1000));
        let expires_ms = NOW.steady_ms + ANSWER_LIFE_MS;
        assert_eq!(survey.judge(&members(0..5), later(1000)), Verdict::Agreed { expires_ms });
        assert_eq!(survey.judge(&members(0..5), later(ANSWER_LIFE_MS)), Verdict::Unheard);
    }

    #[test]
    fn an_answer_that_waited_out_a_pause_or_lost_its_link_does_not_count() {
        let mut survey = survey(&[0, 0]);
        survey.forget(2);
        survey.hear(3, NOW.steady_ms, TRUE_MS, later(ROUND_TRIP_MS_MAX + 1));
        assert_eq!(survey.judge(&members(0..5), later(ROUND_TRIP_MS_MAX + 1)), Verdict::Unheard);
    }

    proptest! {
        #[test]
        fn a_minority_of_wrong_clocks_neither_wins_nor_stops_the_rest(
            wrong_ms in prop::array::uniform4(prop_oneof![-9000..9000i64, -YEAR_MS..YEAR_MS]),
        ) {
            let [own_ms, rest @ ..] = wrong_ms;
            let own = Moment { wall_ms: TRUE_MS.saturating_add_signed(own_ms), ..NOW };
            let verdict = survey(&[&rest[..], &[0; 5]].concat()).judge(&members(0..9), own);
            let is_near = own_ms.unsigned_abs() <= TOLERANCE_MS;
            prop_assert_eq!(matches!(verdict, Verdict::Agreed { .. }), is_near);
            let verdict = survey(&[wrong_ms, [0; 4]].concat()).judge(&members(0..9), NOW);
            prop_assert!(matches!(verdict, Verdict::Agreed { .. }), "{:?}", verdict);
        }
    }
}
