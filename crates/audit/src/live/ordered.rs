//! Checks that an operator ordered a block's rules, and any system transaction in it. Execution takes the
//! block's word for both.

use std::thread;
use std::time::{Duration, Instant};

use forewarn_block::Block;
use forewarn_check::Lineage;
use forewarn_ledger::Ledger;
use forewarn_types::{Rules, SystemCall};

use crate::{Difference, Error, Result};

/// The block's maker had applied the order, so this node is about to. If it lags, another checks instead.
const PATIENCE: Duration = Duration::from_millis(500);

pub(super) fn check_ordered(ledger: &Ledger, lineage: &Lineage) -> Result<()> {
    let (block, number) = (lineage.block(), lineage.block().number());
    let parent = match lineage.get(number - 1) {
        Some(parent) => parent.rules,
        None => ledger.committed_block(number - 1)?.rules,
    };
    let mut deadline = None;
    while unordered(ledger, parent, block).is_some() {
        let is_sure = ledger.has_orders_before(block);
        match unordered(ledger, parent, block) {
            // It has passed, and later orders may have taken the place of its own.
            _ if number <= ledger.head_number() => break,
            Some(what) if is_sure => return Err(Difference::of(block, what).into()),
            _ if Instant::now() > *deadline.get_or_insert(Instant::now() + PATIENCE) => {
                return Err(Error::OrdersUnapplied);
            }
            _ => thread::sleep(Duration::from_millis(1)),
        }
    }
    Ok(())
}

fn unordered(ledger: &Ledger, parent: Option<Rules>, block: &Block) -> Option<&'static str> {
    if !ledger.cluster().rulebook().permits(parent, block.timestamp_ms, block.rules) {
        return Some("no operator has ordered its rules");
    }
    block.rules?;
    let mut system = block.transactions.iter().filter(|it| SystemCall::has_signed(&it.raw));
    system
        .any(|it| ledger.system_transaction().is_none_or(|ordered| ordered.hash != it.hash))
        .then_some("no operator has ordered its system transaction")
}
