//! What passes between a replica's audit and its source's. The replica checks no block. It is told of halts and of
//! how far the checks are, and may ask for a second record of a value.

use bytes::Bytes;
use forewarn_types::wire::Wire;

use super::message::Orders;
use super::{Auditor, Message};

impl Auditor {
    /// Messages for a replica, which takes its source for the leader.
    pub fn briefing(&self) -> Vec<Bytes> {
        let checked = self.desk.news.read().checked;
        let orders = checked
            .map(|checked| Message::Orders(Orders { schedule: 0, checked, tasks: Vec::new() }));
        [Message::Halt(self.halt.borrow().clone())]
            .iter()
            .chain(&orders)
            .map(Wire::to_bytes)
            .collect()
    }
}

impl Message {
    /// Whether a source heeds it. Any other could halt the cluster, lift a halt, or pass a block.
    pub fn may_come_from_replica(bytes: &Bytes) -> bool {
        matches!(Self::from_bytes(bytes), Ok(Self::Inquiry(_)))
    }
}
