//! What passes between a replica's audit and its source's. The replica checks no block. It is told of halts. One
//! of 0.6.0 may ask for a second record of a value.

use bytes::Bytes;
use forewarn_types::wire::Wire;

use super::{Auditor, Message};

impl Auditor {
    /// Messages for a replica, which takes its source for the leader.
    pub fn briefing(&self) -> Vec<Bytes> {
        vec![Message::Halt(self.halt.borrow().clone()).to_bytes()]
    }
}

impl Message {
    /// Whether a source heeds it. Any other could halt the cluster, lift a halt, or pass a block.
    pub fn may_come_from_replica(bytes: &Bytes) -> bool {
        matches!(Self::from_bytes(bytes), Ok(Self::Inquiry(_)))
    }
}
