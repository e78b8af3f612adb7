//! How a gateway gets its memory back, and the leader's, from calls that are still undecided.

use std::time::Duration;

use forewarn_protocol::room::Tenant;
use forewarn_types::Refusal;
use metrics::counter;

use super::kept::{Kept, size};
use super::{Checked, Client, Effects, Gateway, KEPT_BYTES_MAX};

/// As long as a call waits by default. So a client that leaves early still has its payment made.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);

fn tenant(Checked { transaction, sender, .. }: &Checked) -> Tenant {
    Tenant { sender: *sender, nonce: transaction.nonce(), bytes: size(transaction) }
}

impl<C: Client> Gateway<C> {
    /// Returns whether a newcomer may be kept. Those that give way go once the leader has dropped their copies.
    pub(crate) fn make_room(
        &mut self,
        newcomer: &Checked,
        now: Duration,
        out: &mut Effects<C>,
    ) -> bool {
        let tenants = || self.kept.iter().map(|(ticket, kept)| (*ticket, tenant(&kept.checked)));
        let (has_room, evicted) =
            self.room.admit(tenant(newcomer), (self.bytes, KEPT_BYTES_MAX), now, tenants);
        let mut refused = u64::from(!has_room);
        for ticket in evicted {
            let Some(kept) = self.kept.get(&ticket) else { continue };
            refused += 1;
            if kept.copies == 0 {
                let Kept { checked, call, .. } = *self.forget(ticket);
                self.refuse(&checked, call, Refusal::Overloaded, out);
            } else if self.leader.is_some() {
                self.outbox.recalls.push(kept.recall(ticket));
            }
        }
        if refused > 0 {
            counter!("forewarn_overloads_total", "cause" => "gateway_full").increment(refused);
        }
        has_room
    }

    /// Recalls the abandoned calls, and clears the outbox of those that have ended.
    pub(crate) fn sweep(&mut self, now: Duration) {
        if now < self.swept_at + SWEEP_INTERVAL {
            return;
        }
        self.swept_at = now;
        let is_abandoned =
            |it: &Kept<C>| now >= it.call.at + ABANDONED_AFTER && it.call.client.has_gone();
        let abandoned = self.kept.iter().filter(|(_, kept)| is_abandoned(kept));
        let mut tickets = Vec::from_iter(abandoned.map(|(ticket, _)| *ticket));
        tickets.sort_unstable();
        for ticket in tickets.into_iter().rev() {
            let recall = self.forget(ticket).recall(ticket);
            self.outbox.recalls.push(recall);
        }
        self.outbox.drop_ended(|ticket| self.kept.contains_key(&ticket));
    }
}
