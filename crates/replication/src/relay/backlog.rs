//! How long the sender's frames now queue on their way here.
//!
//! When the sender's own uplink is full, relays get their pieces late. Blaming them would make it send
//! more copies, and it would never recover. So they are allowed as long again as the notice queued.

/// Past this, a relay is late whatever the cause.
const BACKLOG_MAX_US: u64 = 200_000;
/// The quickest transit is forgotten at one part in this, which outruns any clock's drift.
const FORGETTING: u64 = 1_000;

#[derive(Default)]
pub struct Backlog(Option<Last>);

struct Last {
    sent_us: u64,
    /// Includes the difference between the two clocks.
    quickest_transit_us: i128,
}

impl Backlog {
    /// For a frame that was sent at `sent_us` by the sender's clock, which starts again with it.
    pub fn measure(&mut self, now_us: u64, sent_us: u64) -> u64 {
        let transit_us = i128::from(now_us) - i128::from(sent_us);
        let known = self.0.take().and_then(|last| {
            Some(
                last.quickest_transit_us
                    + i128::from(sent_us.checked_sub(last.sent_us)? / FORGETTING),
            )
        });
        let quickest_transit_us = known.map_or(transit_us, |known| known.min(transit_us));
        self.0 = Some(Last { sent_us, quickest_transit_us });
        (transit_us - quickest_transit_us).min(BACKLOG_MAX_US.into()) as u64
    }
}
