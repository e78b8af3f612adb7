//! Keeps a replica's filter orders within the mail that its source passes on, since that drops the rest.
//!
//! Polls wait their turn, and clients take turns. An order that ends a poll never waits, but delays later polls.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::clients::Client;
use crate::error::{Error, Result};

/// From one replica. Mail may reach the leader.
pub const MAIL_PER_SECOND_MAX: usize = 4_000;
/// A quarter is left for fills, quotas, credits and repeats.
const ORDER_INTERVAL: Duration =
    Duration::from_micros((1_000_000 / (MAIL_PER_SECOND_MAX / 4 * 3)) as u64);
const BURST: Duration = Duration::from_millis(50);
const WAIT_MAX: Duration = Duration::from_secs(3);

pub(crate) struct Postage {
    /// When the orders so far are paid for.
    due: Mutex<Instant>,
}

impl Postage {
    pub fn new() -> Self {
        Self { due: Instant::now().into() }
    }

    /// Counts an order, and returns its turn.
    pub fn charge(&self) -> Instant {
        let mut due = self.due.lock();
        *due = Instant::now().max(*due) + ORDER_INTERVAL;
        *due - BURST
    }

    pub async fn await_turn(&self, client: &Client) -> Result<()> {
        let turn = async {
            let _place = client.mailing.lock().await;
            let turn = self.charge();
            if turn > Instant::now() {
                sleep_until(turn).await;
            }
        };
        let busy =
            "server busy: this replica has too many polls of other nodes' filters; poll again";
        timeout(WAIT_MAX, turn).await.map_err(|_| Error::limit(busy))
    }
}
