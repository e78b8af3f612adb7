//! Judges one block: executes its transactions again, in order, with no hints, and compares
//! everything that it claims.

use forewarn_block::{Block, Included};
use forewarn_check::{check_deadline, unfold_trail};
use forewarn_evm::differences::{check_outcome, check_writes};
use forewarn_evm::{Checks, Executed, Failure, Machine, StateView};
use forewarn_ledger::Overlay;
use forewarn_types::{ChainSpec, Transaction, Write};

use crate::Difference;

/// Executes `block` on `before`. If that view fails a read, the difference that comes back says
/// nothing about the block, so ask the view first. The block's trail is compared, and never used.
pub(crate) fn check_execution(
    spec: &ChainSpec,
    machine: &mut Machine,
    before: impl StateView,
    block: &Block,
) -> Result<(), Difference> {
    let mut state = Overlay::new(before);
    let mut trail = block.shares.as_ref().map(|_| unfold_trail(block)).transpose();
    for (index, included) in block.transactions.iter().enumerate() {
        let differs = |what| Difference::of_transaction(block, index, what);
        let writes =
            check_transaction(spec, machine, &mut state, block, included).map_err(differs)?;
        if let Ok(Some(told)) = &trail
            && let Err(what) = check_writes("the block", &told.writes_of(block, index), &writes)
        {
            trail = Err(differs(what));
        }
        state.apply(writes);
    }
    check_writes("the block", &block.writes, &state.into_writes())
        .map_err(|what| Difference::of(block, what))?;
    // Last, since a wrong state matters more than how it came about.
    trail.map(drop)
}

/// Returns its writes.
fn check_transaction(
    spec: &ChainSpec,
    machine: &mut Machine,
    state: &mut Overlay<impl StateView>,
    block: &Block,
    included: &Included,
) -> Result<Vec<Write>, String> {
    let invalid = |failure: Failure| format!("it cannot be executed: {failure}");
    let transaction = Transaction::decode_submitted(included.raw.clone(), spec.chain_id)
        .map_err(|refusal| invalid(refusal.into()))?;
    let sender = transaction.recover_sender().map_err(|refusal| invalid(refusal.into()))?;
    if sender != included.sender {
        return Err(format!("the block names the sender {}, but {sender} signed", included.sender));
    }
    check_deadline(block, &transaction).map_err(|refusal| invalid(refusal.into()))?;
    transaction.recover_authorities_singly();
    let Executed { outcome, writes } =
        machine.execute(state, &block.env(), &transaction, sender, Checks::All).map_err(invalid)?;
    check_outcome("the block", &included.to_unsealed().outcome, &outcome)?;
    Ok(writes)
}
