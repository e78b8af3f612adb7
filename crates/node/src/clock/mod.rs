//! Keeps the node's [`AgreedClock`], by the times that the members give in [gossip](crate::gossip).
//!
//! Followers do it too, so a new leader has the time at once. A node without it makes no blocks,
//! hands over if it leads, and stands last in elections. It still votes, and serves clients.

mod survey;

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use forewarn_ledger::Ledger;
use forewarn_replication::Replication;
use forewarn_types::alarm;
use forewarn_types::alarm::Alarm;
use forewarn_types::{AgreedClock, Members, Moment, NodeId};
use metrics::gauge;
use parking_lot::Mutex;

use self::survey::{Survey, TOLERANCE_MS, Verdict};
use crate::vitals::Vitals;

/// Two clocks that each agree with a majority can be twice the tolerance apart.
const CHAIN_AHEAD_MS_MAX: u64 = 2 * TOLERANCE_MS + 1000;

pub(crate) struct Timekeeper {
    pub clock: AgreedClock,
    replication: Replication,
    pub ledger: Ledger,
    vitals: Arc<Vitals>,
    state: Mutex<State>,
    /// When this machine booted, by the median of the members' clocks.
    median_origin_ms: AtomicI64,
    /// Apart from the state, so that asking for it never waits for consensus.
    alarm: Mutex<Option<Alarm>>,
}

struct State {
    survey: Survey,
    /// The voters. The links' own list also has any node that is being added.
    members: Members,
    is_agreed: bool,
}

impl Timekeeper {
    pub fn new(id: NodeId, replication: Replication, ledger: Ledger, vitals: Arc<Vitals>) -> Self {
        let (survey, members) = (Survey::new(id), replication.status().members);
        let state = Mutex::new(State { survey, members, is_agreed: false });
        replication.set_clock_agreed(false);
        let (clock, alarm) = Default::default();
        let median_origin_ms = Moment::now().origin_ms().into();
        Self { clock, replication, ledger, vitals, state, median_origin_ms, alarm }
    }

    /// What is wrong with this node's time, or with the chain's.
    pub fn alarm(&self) -> Option<Alarm> {
        self.alarm.lock().clone()
    }

    /// See [`forewarn_rpc::Backend::latest_time_ms`].
    pub fn latest_time_ms(&self) -> u64 {
        let now = Moment::now();
        let median_ms = now.steady_ms.saturating_add_signed(self.median_origin_ms.load(Relaxed));
        // On a busy machine the median is up to half a round trip early.
        if now.wall_ms > median_ms + TOLERANCE_MS { median_ms } else { median_ms.max(now.wall_ms) }
    }

    /// See [`Survey::hear`].
    pub fn hear(&self, peer: NodeId, asked_ms: u64, wall_ms: u64, now: Moment) {
        self.update(|state| state.survey.hear(peer, asked_ms, wall_ms, now));
    }

    /// See [`Survey::forget`].
    pub fn forget(&self, peer: NodeId) {
        self.update(|state| state.survey.forget(peer));
    }

    /// After each round of questions, since answers lapse.
    pub fn review(&self, members: &Members) {
        let verdict = self.update(|state| state.members = members.clone());
        self.report(verdict, members);
    }

    /// Acts on a change under the lock, so that an older verdict cannot overtake a newer one.
    fn update(&self, change: impl FnOnce(&mut State)) -> Verdict {
        let mut state = self.state.lock();
        change(&mut state);
        let now = Moment::now();
        self.median_origin_ms.store(state.survey.latest_origin_ms(&state.members, now), Relaxed);
        let verdict = state.survey.judge(&state.members, now);
        #[cfg(feature = "planted-bugs")]
        let verdict = match forewarn_types::planted("own-clock") {
            true => Verdict::Agreed { expires_ms: u64::MAX },
            false => verdict,
        };
        match verdict {
            Verdict::Agreed { expires_ms } => self.clock.vouch(now, expires_ms),
            Verdict::Disputed { .. } | Verdict::Unheard => self.clock.withdraw(),
        }
        let is_agreed = matches!(verdict, Verdict::Agreed { .. });
        if std::mem::replace(&mut state.is_agreed, is_agreed) != is_agreed {
            self.replication.set_clock_agreed(is_agreed);
            self.vitals.has_time.store(is_agreed, Relaxed);
        }
        verdict
    }

    fn report(&self, verdict: Verdict, members: &Members) {
        let head_ms = self.ledger.head().timestamp_ms;
        let chain_ahead_ms = self.clock.now_ms().map_or(0, |now_ms| head_ms.saturating_sub(now_ms));
        let alarm = match verdict {
            Verdict::Disputed { agreeing, ahead_ms } => Some(alarm!(
                ClockDisputed,
                "this node's clock agrees with only {} of the {} members', so it cannot \
                 lead: it is {:+.1} s from their median",
                agreeing,
                members.0.len(),
                ahead_ms as f64 / 1000.0,
            )),
            _ if chain_ahead_ms > CHAIN_AHEAD_MS_MAX => Some(alarm!(
                BlockTimeAhead,
                "block time is {} s ahead of the members' clocks, and stands still until they \
                 reach it",
                chain_ahead_ms / 1000,
            )),
            _ => None,
        };
        let skew_ms = self.state.lock().survey.ahead_ms(members, Moment::now());
        gauge!("forewarn_clock_skew_seconds").set(skew_ms as f64 / 1000.0);
        gauge!("forewarn_clock_agreed").set(u8::from(matches!(verdict, Verdict::Agreed { .. })));
        gauge!("forewarn_clock_alarm").set(u8::from(alarm.is_some()));
        let before = std::mem::replace(&mut *self.alarm.lock(), alarm.clone());
        match (before, alarm) {
            (None, Some(alarm)) => tracing::error!("{alarm}"),
            (Some(_), None) => tracing::info!("the clock alarm is over"),
            _ => {}
        }
    }
}
