//! Asks the leader whether its own state held a block's wrong old value.
//!
//! If it did, its store or its memory was at fault, and one flipped bit should not cost a sound program
//! its place for good. Nothing else clears the programs: without that word they are retired.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, bounded};
use forewarn_types::wire::Wire;

use super::{Cluster, Message};

/// The halt waits this long at most, for a leader that is gone, or has yet to compare the block.
const TRIES: usize = 20;
const TRY: Duration = Duration::from_millis(100);

/// A block's number, and whether the leader's state agreed with it.
pub(super) type Account = (u64, bool);

#[derive(Clone)]
pub(super) struct Inquiry {
    cluster: Arc<dyn Cluster>,
    accounts: Receiver<Account>,
}

impl Inquiry {
    pub fn new(cluster: Arc<dyn Cluster>) -> (Self, Sender<Account>) {
        let (send, accounts) = bounded(TRIES);
        (Self { cluster, accounts }, send)
    }

    pub fn blames_state(&self, block: u64) -> bool {
        let ask = |_| {
            if let Some(leader) = self.cluster.leader() {
                self.cluster.send(leader, Message::Inquiry { block }.to_bytes());
            }
            let deadline = Instant::now() + TRY;
            let mut accounts = std::iter::from_fn(|| self.accounts.recv_deadline(deadline).ok());
            accounts.find_map(|(number, agreed)| (number == block).then_some(agreed))
        };
        (0..TRIES).find_map(ask).unwrap_or(false)
    }
}
