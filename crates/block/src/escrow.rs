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
    /// The last block that a pass or a withdrawal passes.
    pub fn passed_by(entry: &Entry) -> Option<u64> {
        match entry.payload {
            Payload::Pass { through } | Payload::Withdraw { kept: through } => Some(through),
            _ => None,
        }
    }

    /// Every block does, even a malformed one, unless it plainly has no shares. It is then from a release that
    /// checked afterwards, or is a correction, which a majority has computed.
    pub fn needs_pass(entry: &Entry) -> bool {
        let Payload::Block { bytes, .. } = &entry.payload else { return false };
        Frame::parse(bytes).map_or(true, |frame| frame.has_shares)
    }

    /// Takes the next committed entry. Indexes in `released` are consecutive, but for a gap before a
    /// withdrawal.
    pub fn push(&mut self, entry: Entry, released: &mut impl Extend<Entry>) {
        let passed = Self::passed_by(&entry);
        if passed.is_some() {
            let is_free = |it: &mut Entry| it.block_number() <= passed || !Self::needs_pass(it);
            released.extend(std::iter::from_fn(|| self.held.pop_front_if(is_free)));
        }
        if let Payload::Withdraw { .. } = entry.payload {
            self.held.clear();
        }
        match self.held.is_empty() && !Self::needs_pass(&entry) {
            true => released.extend([entry]),
            false => self.held.push_back(entry),
        }
    }

    /// Oldest first.
    pub fn held(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.held.iter()
    }
}
