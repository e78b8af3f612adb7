//! Judges one block: executes its transactions again, in order, with no hints, and compares
//! everything that it claims.

use forewarn_block::{Block, Included, Lattice, Roots};
use forewarn_evm::differences::{check_outcome, check_writes};
use forewarn_evm::{Checks, Executed, Failure, Machine, StateView};
use forewarn_ledger::Overlay;
use forewarn_types::{ChainSpec, Transaction};

use crate::Difference;

pub(crate) fn difference(block: &Block, what: impl Into<String>) -> Difference {
    Difference { block: block.number(), what: what.into() }
}

/// Checks the header against the block's own transactions and receipts.
pub(crate) fn check_header(block: &Block) -> Result<(), Difference> {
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
    Err(difference(block, what))
}

/// `lattice` is the parent's, with the block's write set applied.
pub(crate) fn check_state_root(block: &Block, lattice: &Lattice) -> Result<(), Difference> {
    if lattice.digest() == block.header.state_root {
        return Ok(());
    }
    Err(difference(block, "its write set does not lead to its state root"))
}

/// Executes `block` on `before`. If that view fails a read, the difference that comes back says
/// nothing about the block, so ask the view first. `pause` is called before each transaction.
pub(crate) fn check_execution(
    spec: &ChainSpec,
    machine: &mut Machine,
    before: impl StateView,
    block: &Block,
    pause: impl Fn(),
) -> Result<(), Difference> {
    let mut state = Overlay::new(before);
    for (index, included) in block.transactions.iter().enumerate() {
        pause();
        check_transaction(spec, machine, &mut state, block, included).map_err(|what| {
            difference(block, format!("transaction {index}, {}: {what}", included.hash))
        })?;
    }
    check_writes("the block", &block.writes, &state.into_writes())
        .map_err(|what| difference(block, what))
}

fn check_transaction(
    spec: &ChainSpec,
    machine: &mut Machine,
    state: &mut Overlay<impl StateView>,
    block: &Block,
    included: &Included,
) -> Result<(), String> {
    let invalid = |failure: Failure| format!("it cannot be executed: {failure}");
    let transaction = Transaction::decode_submitted(included.raw.clone(), spec.chain_id)
        .map_err(|refusal| invalid(refusal.into()))?;
    let sender = transaction.recover_sender().map_err(|refusal| invalid(refusal.into()))?;
    if sender != included.sender {
        return Err(format!("the block names the sender {}, but {sender} signed", included.sender));
    }
    transaction.recover_authorities_singly();
    let Executed { outcome, writes } =
        machine.execute(state, &block.env(), &transaction, sender, Checks::All).map_err(invalid)?;
    check_outcome("the block", &included.to_unsealed().outcome, &outcome)?;
    state.apply(writes);
    Ok(())
}
