//! Compares the old values of every block with those in this node's cache.

use std::sync::Arc;

use crossbeam_channel::Sender;
use forewarn_block::Block;
use forewarn_check::check_old;
use forewarn_ledger::Ledger;
use forewarn_types::Key;

use super::dispute::Event;
use super::message::Question;

/// `block` is the next to be applied, and is not applied during the call. What this finds is never found
/// again, so `contradictions` must be a queue of its own.
pub(super) fn check(ledger: &Ledger, block: &Arc<Block>, contradictions: &Sender<Event>) {
    if let Some((write, held)) = ledger.state().contradiction(&block.writes)
        && let Err(difference) = check_old(block, write, &held)
        && !is_own_fault(ledger, write.key)
    {
        let (number, doubted) = (block.number(), Some(write.key));
        let question = Question { block: number, hash: block.hash, head: number, doubted };
        let _ = contradictions.try_send(Event::Found { question, difference });
    }
}

/// The node then repairs itself. Its log decides if its sums only repeat its store.
fn is_own_fault(ledger: &Ledger, key: Key) -> bool {
    if !ledger.finds_own_fault([key]) && ledger.confirms_reads() {
        drop(ledger.confirm_at(ledger.head_number(), key)());
    }
    ledger.is_unsound()
}
