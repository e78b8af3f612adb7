//! Whether a load balancer should send its clients to this node.

use std::collections::VecDeque;
use std::iter::from_fn;
use std::mem::take;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use forewarn_types::alarm::Effect;
use http::StatusCode;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::Server;
use crate::limits::{APPLY_DELAY_MAX, FEED_SILENCE_MAX, HEALTHY_LAG_MAX};
use crate::{Role, Status};

const LOOK_PERIOD: Duration = Duration::from_millis(200);
/// Outlasts an election, in which no node is healthy. A balancer drains a node at the first word.
const DRAIN_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Progress {
    is_late: AtomicBool,
    /// Since when every look has found a problem.
    unwell: Mutex<Option<Instant>>,
    /// Cancelled, and replaced, to send the open WebSockets elsewhere.
    eviction: Mutex<CancellationToken>,
}

impl Progress {
    pub fn eviction(&self) -> CancellationToken {
        self.eviction.lock().child_token()
    }
}

impl Server {
    /// Why a load balancer should send its clients elsewhere.
    pub(super) fn problem(&self, status: &Status) -> Option<String> {
        Some(match status {
            _ if let Some(alarm) = status.alarms.text(Effect::refuses_payments) => {
                format!("alarm: {alarm}")
            }
            _ if self.stopping.load(Relaxed) => "stopping".into(),
            Status { is_restarting: true, .. } => "about to restart".into(),
            Status { is_being_removed: true, .. } => "about to be removed".into(),
            Status { role: Role::Recovering, is_away: false, .. } => "recovering".into(),
            Status { leader: None, .. } => "no leader is known".into(),
            Status { is_unlinked: true, .. } => "no link to the leader".into(),
            Status { lag, .. } if *lag > HEALTHY_LAG_MAX => format!("{lag} blocks behind"),
            _ if status.is_behind || self.progress.is_late.load(Relaxed) => {
                "it applies blocks late, or not at all".into()
            }
            Status { is_starved: true, .. } => "too slow: this machine lacks CPU time".into(),
            Status { is_copying_history: true, .. } => "copying history".into(),
            Status { is_away: true, .. } => "recovering".into(),
            _ => return None,
        })
    }

    /// The same for reads of blocks that the node has, which need no leader.
    pub(super) fn problem_for_reads(&self, status: &Status) -> Option<String> {
        Some(match status {
            _ if let Some(alarm) = status.alarms.text(|it| it == Effect::OutOfService) => {
                format!("alarm: {alarm}")
            }
            _ if self.stopping.load(Relaxed) => "stopping".into(),
            Status { is_restarting: true, .. } => "about to restart".into(),
            _ if self.api.backend.ledger().is_none() => "recovering".into(),
            _ => return None,
        })
    }

    /// For a balancer that closes the connections of a node which fails its check, and only drains one
    /// that answers 404. Most problems pass, and few libraries outlive their WebSocket.
    pub(super) fn status_to_drain(&self, status: &Status) -> StatusCode {
        let is_out =
            status.refuses_payments() || status.role == Role::Recovering && !status.is_away;
        match self.progress.unwell.lock().map_or(Duration::ZERO, |since| since.elapsed()) {
            age if is_out || age > FEED_SILENCE_MAX => StatusCode::SERVICE_UNAVAILABLE,
            age if age > DRAIN_DELAY || self.stopping.load(Relaxed) => StatusCode::NOT_FOUND,
            _ if status.is_restarting || status.is_being_removed => StatusCode::NOT_FOUND,
            _ => StatusCode::OK,
        }
    }

    /// Never returns. On a quiet chain a node can be minutes behind and lack few blocks. And a
    /// balancer may leave a WebSocket on a node that it has taken out.
    pub(super) async fn watch_progress(&self) {
        let (mut head, mut served) = (0, Instant::now());
        // About the block that was known to be committed at each look, since nothing was last lacking.
        let mut known = VecDeque::new();
        loop {
            sleep(LOOK_PERIOD).await;
            let (status, now) = (self.api.backend.status(), Instant::now());
            self.api.unapplied.forget_through(status.head);
            let has_moved = std::mem::replace(&mut head, status.head) != status.head;
            match status.lag {
                0 => known.clear(),
                lag => known.push_back((now, head + lag)),
            }
            let due = from_fn(|| known.pop_front_if(|(at, _)| now - *at >= APPLY_DELAY_MAX)).last();
            // Looks are not evenly spaced, so one may find nothing newly due.
            if due.is_some() || known.is_empty() {
                self.progress.is_late.store(due.is_some_and(|(_, block)| head < block), Relaxed);
            }
            let (is_well, mut unwell) =
                (self.problem(&status).is_none(), self.progress.unwell.lock());
            *unwell = (!is_well).then(|| unwell.unwrap_or(now));
            if has_moved || is_well {
                served = now;
            } else if now - served > FEED_SILENCE_MAX {
                take(&mut *self.progress.eviction.lock()).cancel();
                served = now;
            }
        }
    }
}
