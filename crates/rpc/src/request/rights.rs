//! Whether a call may run: by its client's roles, and then by its quota. One that may not has done nothing.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;

use super::{Origin, RECOVERING, Request};
use crate::backlog::Shed;
use crate::clients::{Client, Kind, Verdict};
use crate::error::{Error, Result};
use crate::limits::INLINE_READS_MAX;
use crate::methods;
use crate::methods::table::{Class, Method};
use crate::protocol::Call;

/// A refusal costs about as much as a cheap answer, so a client that asks again at once must be slowed.
const REFUSAL_PAUSE: Duration = Duration::from_millis(20);
/// A look-up waits so long for the node to catch up. That also slows a client that would ask again at once.
const LOOKUP_PAUSE: Duration = Duration::from_millis(50);
const STATUS: &str = "forewarn_status";

impl Request<'_> {
    pub(super) fn permit(&self, name: &str, method: Option<&'static Method>) -> Result<()> {
        if matches!(self.origin, Origin::Peer) {
            // It may be a replica, which is not to give a member any real work.
            let is_passed_on =
                |it: &&Method| it.class == Class::Peer || it.name == "forewarn_report";
            return method
                .filter(is_passed_on)
                .map(drop)
                .ok_or_else(|| Error::no_such_method(name));
        }
        let method = method.filter(|it| it.class != Class::Peer);
        self.client.count_call(method);
        let Some(method) = method else {
            return self.charge(Kind::Reads, "").and(Err(Error::no_such_method(name)));
        };
        let (kind, advice) = match method.class {
            Class::Payment => {
                (Kind::Payments, " with the same signed bytes, and do not sign again")
            }
            Class::Confirmation => {
                (Kind::Reads, ". A payment that was sent may be applied, so do not sign again")
            }
            _ => (Kind::Reads, ""),
        };
        match self.permit_roles(method).and_then(|()| self.charge(kind, advice)) {
            // The first try may have been let through.
            Err(_) if kind == Kind::Payments && self.attempt.is_second => {
                Err(methods::unknown_outcome())
            }
            verdict => verdict,
        }
    }

    /// A change of roles may have come since the request was admitted. Only the new ones refuse it for good.
    fn permit_roles(&self, method: &'static Method) -> Result<()> {
        self.require(self.client, method).or_else(|refusal| {
            if !self.client.has_ended() {
                return Err(refusal);
            }
            self.permit_still(method)?;
            Err(self
                .put_off("the client's roles have just changed, and this call has not run; retry"))
        })
    }

    /// A read may have waited for this node to catch up, and so show blocks from after an order that ended its right.
    pub fn permit_still(&self, method: &'static Method) -> Result<()> {
        let (roll, _) = self.api.roll();
        if !self.client.has_ended() {
            return Ok(());
        }
        // One whose roles have changed goes on as another.
        let successor = roll.clients().find(|it| it.id == self.client.id);
        self.require(successor.unwrap_or(self.client), method)
    }

    /// A recovering node may not know of a role, or may have taken a sound key for a client that has ended
    /// since, such as the anonymous one.
    fn require(&self, client: &Client, method: &Method) -> Result<()> {
        let verdict = client.require(method.roles, method.name);
        verdict.map_err(|it| if self.is_client_doubted { self.put_off(RECOVERING) } else { it })
    }

    fn put_off(&self, cause: &'static str) -> Error {
        self.hand_back();
        Error::unavailable(cause)
    }

    fn charge(&self, kind: Kind, advice: &str) -> Result<()> {
        let refused = &self.over_quota[kind as usize];
        match self.client.quota(kind).take(refused.load(Relaxed)) {
            Verdict::Admitted { is_urgent: false } => {}
            Verdict::Admitted { is_urgent: true } => self.api.usage.urgent.notify_one(),
            Verdict::Refused { wait, per_second } => {
                refused.fetch_add(1, Relaxed);
                self.client.count_refusal(Some(kind));
                let (name, what, ms) = (&self.client.name, kind.name(), wait.as_millis() + 1);
                let message = format_args!(
                    "quota exceeded: the client {name} may make {per_second} {what} a second, and this call \
                     has not run; retry in {ms} ms{advice}"
                );
                return Err(Error::limit(message).with_data(json!({"retryAfterMs": ms})));
            }
        }
        Ok(())
    }

    /// Waits for the client's [turn](crate::clients::pace), and then [behind payments](crate::read_queue).
    /// With a payment among the `calls`, only its later reads wait.
    /// Fails if the node is too far [behind](crate::backlog) for them.
    pub(super) async fn take_turn(&mut self, calls: &[Call<'_>]) -> Result<()> {
        let (backlog, pace) = (&self.api.backlog, &self.client.pace);
        backlog.begin(calls.len());
        pace.begin(calls.len());
        let reads = calls.iter().filter(|call| !call.pays()).count();
        let wait = pace.turn(reads as u32, self.api.clients.level.load(Relaxed));
        if reads < calls.len() || matches!(self.origin, Origin::Peer) {
            self.is_shed = backlog.sheds(Shed::Payments, pace.is_light());
            return Ok(());
        }
        if !wait.is_zero() {
            Box::pin(sleep(wait)).await;
            self.deadline += wait;
        }
        // An operator must be able to see what is wrong, and a payment that was made must not seem to have failed.
        let is_spared = matches!(calls, [it] if it.known.is_some_and(|it| it.name == STATUS))
            || calls.iter().any(|it| it.known.is_some_and(|it| it.class == Class::Confirmation));
        let is_shed = || !is_spared && backlog.sheds(Shed::Lookups, pace.is_light());
        let mut has_turn = !is_shed() || {
            Box::pin(sleep(LOOKUP_PAUSE)).await;
            !is_shed()
        };
        if has_turn && let Some(turn) = self.api.read_queue.join(reads.min(INLINE_READS_MAX)) {
            has_turn = turn.await.is_ok() || is_spared;
        }
        if !has_turn {
            backlog.lookups_refused.increment(reads as u64);
        }
        has_turn.then_some(()).ok_or_else(Error::behind)
    }

    /// Holds back the reply to so many `calls`, if all were reads past their quota.
    pub(super) async fn slow_a_storm(&self, calls: usize) {
        if self.over_quota[Kind::Reads as usize].load(Relaxed) as usize == calls {
            Box::pin(sleep(REFUSAL_PAUSE)).await;
        }
    }
}
