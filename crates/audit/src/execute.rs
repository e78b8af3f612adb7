//! Judges one block: executes its transactions again, in order, with no hints, and compares
//! everything that it claims.

use forewarn_block::{Block, Included, Lattice, Roots};
use forewarn_evm::{Checks, Executed, Failure, Machine, StateView};
use forewarn_ledger::Overlay;
use forewarn_types::{ChainSpec, Key, Outcome, Transaction, Write};

use crate::Difference;
use crate::error::{name_key, name_value};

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
/// nothing about the block, so ask the view first.
pub(crate) fn check_execution(
    spec: &ChainSpec,
    machine: &mut Machine,
    before: impl StateView,
    block: &Block,
) -> Result<(), Difference> {
    let mut state = Overlay::new(before);
    for (index, included) in block.transactions.iter().enumerate() {
        check_transaction(spec, machine, &mut state, block, included).map_err(|what| {
            difference(block, format!("transaction {index}, {}: {what}", included.hash))
        })?;
    }
    check_writes(&block.writes, &state.into_writes()).map_err(|what| difference(block, what))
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
    let Executed { outcome, writes } =
        machine.execute(state, &block.env(), &transaction, sender, Checks::All).map_err(invalid)?;
    let claimed = included.to_unsealed().outcome;
    if outcome != claimed {
        return Err(name_outcomes(&claimed, &outcome));
    }
    state.apply(writes);
    Ok(())
}

fn name_outcomes(claimed: &Outcome, executed: &Outcome) -> String {
    let summary = |Outcome { success, gas_used, logs }: &Outcome| {
        let status = if *success { "success" } else { "failure" };
        format!("{status}, {gas_used} gas and {} logs", logs.len())
    };
    let (said, got) = (summary(claimed), summary(executed));
    if said != got {
        return format!("the block records {said}, but execution gives {got}");
    }
    let same = claimed.logs.iter().zip(&executed.logs).take_while(|(said, got)| said == got);
    format!("log {} is not the one that execution gives", same.count())
}

/// Both lists are in ascending order of key.
fn check_writes(claimed: &[Write], executed: &[Write]) -> Result<(), String> {
    let same = claimed.iter().zip(executed).take_while(|(said, got)| said == got).count();
    let (said, got) = (claimed.get(same), executed.get(same));
    let Some(key) = said.into_iter().chain(got).map(|write| write.key).min() else { return Ok(()) };
    let (said, got) = (name_change(said, &key), name_change(got, &key));
    Err(format!("{}: the block {said}, but execution {got}", name_key(&key)))
}

fn name_change(write: Option<&Write>, key: &Key) -> String {
    match write.filter(|write| write.key == *key) {
        Some(Write { old, new, .. }) => {
            format!("changes it from {} to {}", name_value(old), name_value(new))
        }
        None => "leaves it unchanged".into(),
    }
}
