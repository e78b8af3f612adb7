//! Decides which committed entries take effect. It reads nothing but the log, so every node and every
//! tool decides alike.
//!
//! ```text
//! log        B1  B2  Pass(1)  B3  Command  Withdraw(2)  B3'  Pass(3)
//! released           B1                    B2 Pass(1)        B3' Pass(3)
//!                                          Withdraw(2)
//! ```
//!
//! A block with shares is *held*, with all that follows it, until a later entry passes or withdraws it.
//! Only what is released may be applied or shown, and a withdrawal reaches only what is held. **So no
//! block is both shown and withdrawn**, under any leader.

use std::collections::VecDeque;

use forewarn_types::{Entry, Payload};

use crate::frame::Frame;

/// The default suits the start of a log, and any entry that has been released. A leader bounds what is held,
/// since it makes no more blocks while too many are unapplied.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Escrow {
    /// The first is a block.
    held: VecDeque<Entry>,
}

impl Escrow {
    /// The last block that an entry passes. One without shares passes itself: it is from a release that
    /// checked afterwards, or is a correction, which a majority has computed.
    pub fn passed_by(entry: &Entry) -> Option<u64> {
        match &entry.payload {
            Payload::Pass { through } | Payload::Withdraw { kept: through } => Some(*through),
            Payload::Block { number, bytes } => {
                (!Frame::parse(bytes).is_ok_and(|frame| frame.has_shares)).then_some(*number)
            }
            _ => None,
        }
    }

    /// Takes the next committed entry. Indexes in `released` are consecutive, but for a gap before a
    /// withdrawal.
    pub fn push(&mut self, entry: Entry, released: &mut impl Extend<Entry>) {
        let passed = Self::passed_by(&entry);
        let is_free = |it: &mut Entry| it.block_number() <= passed;
        if passed.is_some() {
            released.extend(std::iter::from_fn(|| self.held.pop_front_if(is_free)));
        }
        if let Payload::Withdraw { .. } = entry.payload {
            self.held.clear();
        }
        self.held.push_back(entry);
        released.extend(self.held.pop_front_if(is_free));
    }

    /// Oldest first.
    pub fn held(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.held.iter()
    }
}
