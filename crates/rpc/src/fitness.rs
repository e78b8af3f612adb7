//! The one rule for whether a node is fit to serve: its own clients, and the replicas that follow it.

use std::collections::VecDeque;
use std::iter::from_fn;
use std::time::Duration;

use forewarn_types::alarm::Effect;
use tokio::time::Instant;

use crate::limits::{APPLY_DELAY_MAX, HEALTHY_LAG_MAX};
use crate::{Role, Status};

/// On a quiet chain a node can be minutes behind and lack few blocks.
#[derive(Default)]
pub struct Lateness {
    /// About the block that was known to be committed at each look, since nothing was last lacking.
    known: VecDeque<(Instant, u64)>,
    is_late: bool,
}

impl Lateness {
    pub const LOOK_PERIOD: Duration = Duration::from_millis(200);

    /// Whether the node applies blocks late.
    pub fn look(&mut self, &Status { head, lag, .. }: &Status, now: Instant) -> bool {
        let Self { known, is_late } = self;
        match lag {
            0 => known.clear(),
            lag => known.push_back((now, head + lag)),
        }
        let due = from_fn(|| known.pop_front_if(|(at, _)| now - *at >= APPLY_DELAY_MAX)).last();
        // Looks are not evenly spaced, so one may find nothing newly due.
        if due.is_some() || known.is_empty() {
            *is_late = due.is_some_and(|(_, block)| head < block);
        }
        *is_late
    }
}

impl Status {
    /// Why its clients should go elsewhere. `is_late` is the last word of a [`Lateness`].
    pub fn problem(&self, is_late: bool) -> Option<String> {
        Some(match self {
            _ if let Some(alarm) = self.alarms.text(Effect::refuses_payments) => {
                format!("alarm: {alarm}")
            }
            Self { is_restarting: true, .. } => "about to restart".into(),
            Self { is_being_removed: true, .. } => "about to be removed".into(),
            Self { role: Role::Recovering, is_away: false, .. } => "recovering".into(),
            Self { leader: None, .. } => "no leader is known".into(),
            Self { is_unlinked: true, .. } => "no link to the leader".into(),
            Self { lag, .. } if *lag > HEALTHY_LAG_MAX => format!("{lag} blocks behind"),
            _ if self.is_behind || is_late => "it applies blocks late, or not at all".into(),
            Self { is_starved: true, .. } => "too slow: this machine lacks CPU time".into(),
            Self { is_copying_history: true, .. } => "copying history".into(),
            Self { is_away: true, .. } => "recovering".into(),
            _ => return None,
        })
    }
}
