//! Keeps what a hint was made from until its transaction is in a block, so that this node can check the
//! leader's result without a read.

use forewarn_block::Block;
use forewarn_check::{Groundwork, Reads};
use forewarn_protocol::cost::{Costs, Function, Tier};

use super::Gateway;

/// About ten thousand payments': over half a second of one follower's part of 120,000 a second. Beyond
/// it, a check reads its values again.
const READ_BYTES_MAX: usize = 32 << 20;

impl<C> Gateway<C> {
    /// Takes the values that a ticket's hint was made from. They must all be this node's own.
    pub fn keep_reads(&mut self, ticket: u64, reads: Reads) {
        let has_room = self.read_bytes + reads.bytes() <= READ_BYTES_MAX;
        if let Some(kept) = self.kept.get_mut(&ticket).filter(|it| has_room && it.reads.is_none()) {
            self.read_bytes += reads.bytes();
            kept.reads = Some(reads);
        }
    }

    /// Whether a hint could still help the leader, or this node's check.
    pub fn needs_hint(&self, ticket: u64) -> bool {
        self.kept.get(&ticket).is_some_and(|kept| !kept.is_in_block)
    }

    /// Hands over what it has of the transactions at these indexes of a block. Call it before
    /// [`Self::committed`] forgets them, and so before the block is applied.
    pub fn groundwork(
        &mut self,
        block: &Block,
        indexes: &[usize],
        costs: &Costs,
    ) -> Vec<Option<Groundwork>> {
        let of = |index: &usize| {
            let tickets = self.tickets.get(&block.transactions[*index].hash)?;
            let kept = self.kept.get_mut(tickets.first()?)?;
            kept.is_in_block = true;
            let (transaction, reads) = (kept.checked.transaction.clone(), kept.reads.take());
            self.read_bytes -= reads.as_ref().map_or(0, Reads::bytes);
            let is_costly = costs.guess(Function::of(&transaction)).tier() != Tier::Ordinary;
            Some(Groundwork {
                transaction,
                sender: kept.checked.sender,
                reads,
                rehearsal: None,
                is_costly,
            })
        };
        indexes.iter().map(of).collect()
    }
}
