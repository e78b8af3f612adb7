//! Checks what a block's header commits to against the block's own contents.

use forewarn_block::{Block, Lattice, Roots};

use crate::Difference;

/// Checks the header against the block's own transactions and receipts.
pub fn check_header(block: &Block) -> Result<(), Difference> {
    let (claimed, computed) = (Roots::claimed(block), Roots::compute(&block.transactions));
    let what = if claimed.transactions != computed.transactions {
        "its transactions root is not that of its transactions"
    } else if claimed.receipts != computed.receipts {
        "its receipts root is not that of its receipts"
    } else if claimed.bloom != computed.bloom {
        "its bloom is not that of its logs"
    } else if block.header.gas_used > block.header.gas_limit {
        "it uses more gas than a block may"
    } else {
        return Ok(());
    };
    Err(Difference::of(block, what))
}

/// `lattice` is the parent's, with the block's write set applied.
pub fn check_state_root(block: &Block, lattice: &Lattice) -> Result<(), Difference> {
    if lattice.digest() == block.header.state_root {
        return Ok(());
    }
    Err(Difference::of(block, "its write set does not lead to its state root"))
}
