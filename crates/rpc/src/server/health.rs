//! Whether a load balancer should send its clients to this node.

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
use crate::limits::FEED_SILENCE_MAX;
use crate::{Lateness, Role, Status};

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
    /// Why it is not healthy, or why a load balancer should send its clients elsewhere.
    pub(super) fn problem(&self, status: &Status, for_balancer: bool) -> Option<String> {
        match self.stopping.load(Relaxed) && !status.refuses_payments() {
            true => Some("stopping".into()),
            false => status.problem(self.progress.is_late.load(Relaxed)).or_else(|| {
                self.api.holders.stock.is_awaited(for_balancer).then(|| "copying filters".into())
            }),
        }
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

    /// Never returns. A balancer may leave a WebSocket on a node that it has taken out.
    pub(super) async fn watch_progress(&self) {
        let (mut head, mut served, mut lateness) = (0, Instant::now(), Lateness::default());
        loop {
            sleep(Lateness::LOOK_PERIOD).await;
            let (status, now) = (self.api.backend.status(), Instant::now());
            self.api.unapplied.forget_through(status.head);
            let has_moved = std::mem::replace(&mut head, status.head) != status.head;
            self.progress.is_late.store(lateness.look(&status, now), Relaxed);
            let (is_well, mut unwell) =
                (self.problem(&status, true).is_none(), self.progress.unwell.lock());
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
