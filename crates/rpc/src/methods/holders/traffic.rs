//! This node's polls of shared filters: how many orders it has under way, and which polls it has yet to settle.
//!
//! Each order costs every member a message or two. So they wait here, where waiting ends no filter, and not at
//! their keepers, where they would be repeated.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::api::Api;
use crate::clients::Client;
use crate::error::{Error, Result};
use crate::methods::cursors::{Handle, Order, Outcome, Poll};
use crate::methods::filters::ORDER;

/// Of calls' first orders, and again of those that follow from them.
const ORDERS_MAX: usize = 64;
const FIRST_WAIT: Duration = Duration::from_secs(3);
const LATER_WAIT: Duration = Duration::from_secs(30);
const ANSWER_WAIT: Duration = Duration::from_millis(900);

pub struct Traffic {
    firsts: Semaphore,
    laters: Semaphore,
    /// By their tickets, each with its last word once that is known.
    open: Mutex<HashMap<u64, Option<LastWord>>>,
}

/// What has become of a poll's changes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LastWord {
    pub id: Handle,
    pub poll: Poll,
    pub is_sent: bool,
}

impl Default for Traffic {
    fn default() -> Self {
        let [firsts, laters] = [ORDERS_MAX; 2].map(Semaphore::new);
        Self { firsts, laters, open: Mutex::default() }
    }
}

impl Traffic {
    /// A place for one order. A call's first has its `waiter`, and clients take turns.
    pub async fn place(&self, waiter: Option<&Client>) -> Result<SemaphorePermit<'_>> {
        let place = match waiter {
            Some(client) => {
                let turn = async { (client.mailing.lock().await, self.firsts.acquire().await).1 };
                timeout(FIRST_WAIT, turn).await
            }
            None => timeout(LATER_WAIT, self.laters.acquire()).await,
        };
        let busy = || Error::limit("server busy: this node has too many polls; poll again");
        place.ok().and_then(|it| it.ok()).ok_or_else(busy)
    }

    pub fn open(&self, poll: Poll) {
        self.open.lock().insert(poll.ticket, None);
    }

    pub fn owe(&self, word: LastWord) {
        self.open.lock().insert(word.poll.ticket, Some(word));
    }

    pub fn owed(&self) -> Vec<LastWord> {
        self.open.lock().values().flatten().copied().collect()
    }

    pub fn close(&self, poll: Poll) {
        self.open.lock().remove(&poll.ticket);
    }

    /// The answer to [`Order::Inquire`].
    pub fn answer(&self, poll: Poll) -> Outcome {
        if self.open.lock().contains_key(&poll.ticket) { Outcome::Watched } else { Outcome::Done }
    }
}

/// Whether its node may yet say what became of the `poll`.
pub async fn is_open(api: &Api, id: Handle, poll: Poll) -> bool {
    let answer = match poll.node {
        None => return false,
        Some(node) if node == api.id => Some(api.holders.traffic.answer(poll)),
        Some(node) => {
            match api.relay.insist(node, ORDER, (id, Order::Inquire(poll)), ANSWER_WAIT).await {
                Some(answer) => answer.ok().and_then(|it| serde_json::from_slice(&it.0).ok()),
                None => return api.relay.has_answered(node, 2 * ANSWER_WAIT),
            }
        }
    };
    !matches!(answer, Some(Outcome::Done))
}
