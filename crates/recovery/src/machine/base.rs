//! Fitting the log's base to a store and to the peers' logs.
//!
//! A log begins anew only if it has no entries of its own, or if no peer has the one that it needs next.
//! So a node that was merely away keeps its history in service.

use forewarn_log::Base;
use forewarn_types::{NodeId, Position};

use super::Recovery;
use crate::copy::parting;
use crate::{Action, Description, Result, Standing, is_archive, supports};

impl Recovery {
    pub(super) fn supports(&self, base: Position, store: Position) -> bool {
        supports(base, store, self.settings.blocks_before)
    }

    /// Whether this log can go on with that donor's, or would lose nothing by beginning anew.
    pub(super) fn suits(&self, donor: &Description) -> bool {
        self.joins(donor) || self.is_bare()
    }

    /// Whether the log, with that donor's, has all that a store at this position needs.
    pub(super) fn can_serve(&self, donor: &Description, store: Position) -> bool {
        self.supports(donor.base, store) || self.joins(donor) && self.supports(self.log.base, store)
    }

    /// Whether that node, if it led, might lack what this one needs next.
    pub(super) fn is_below(&self, peer: &Description) -> bool {
        self.known_committed().max(self.applied()) < peer.base.index
    }

    /// What must come before the donor's entries are copied, for a store at that position.
    pub(super) fn move_base(
        &self,
        (id, donor): (NodeId, Description),
        store: Position,
    ) -> Option<Action> {
        let block = store.block.saturating_sub(self.settings.blocks_before);
        let is_long = donor.log_bytes > self.settings.short_log_bytes;
        if !self.joins(&donor) || self.is_bare() && is_long && self.log.last_block + 1 < block {
            Some(Action::AskBase { peer: id, block })
        } else {
            (!self.supports(self.log.base, store)).then_some(Action::CopyBack { donor: id })
        }
    }

    /// The index up to which the store vouches for the log against that `donor`. It has yet to be seen to fit the
    /// log, which may be a dead end that was copied since. So it counts for nothing against an archive.
    pub(super) fn applied_against(&self, donor: NodeId) -> u64 {
        if is_archive(donor) { 0 } else { self.applied() }
    }

    /// `None` if the log reaches that far.
    pub(super) fn rebase(&self, peer: NodeId, base: Box<Base>) -> Result<Option<Action>> {
        // A log that ends before the store is an old one, and may end in entries that never committed.
        let applied =
            if self.last().index < self.applied() { 0 } else { self.applied_against(peer) };
        parting(&self.log.shape, (peer, &base), self.known_committed(), applied)?;
        Ok((self.last().index < base.after.index).then_some(Action::Rebase(base)))
    }

    /// For a damaged log whose next entry no peer gives. Only a peer that can also give state counts, or
    /// the last logs that lead to any store might all be left behind.
    pub(super) fn nearest_base(&self) -> Option<Action> {
        let donors = self.peers.iter().filter(|it| it.standing <= Standing::Recovering);
        let beyond = donors.filter(|it| it.base.index > self.last().index);
        beyond.min_by_key(|it| it.base.index).map(|it| Action::AskBase { peer: it.id, block: 0 })
    }

    pub(super) fn joins(&self, donor: &Description) -> bool {
        donor.base.index <= self.last().index
    }

    fn is_bare(&self) -> bool {
        self.last().index <= self.log.base.index.max(1)
    }

    pub(super) fn known_committed(&self) -> u64 {
        let mark = Some(self.log.claim.committed).filter(|it| self.log.shape.contains(*it));
        mark.unwrap_or_default().index.max(self.log.base.index)
    }
}
