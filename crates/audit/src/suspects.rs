//! Which programs may have made a wrong block. The block does not say whether a program ran, and
//! holds only the sum of its transactions' writes, so this errs towards naming too many.

use std::collections::BTreeSet;

use forewarn_block::Block;
use forewarn_evm::{Checks, Executed, Machine, ProgramId, StateView};
use forewarn_ledger::Overlay;
use forewarn_types::{Key, Transaction, Write};

/// Those of the calls whose result differs, or that write a key which does. If no call explains a
/// difference, those of all.
pub(crate) fn suspects(
    machine: &mut Machine,
    before: impl StateView,
    block: &Block,
) -> BTreeSet<ProgramId> {
    let mut state = Overlay::new(before);
    // Each call's program, whether its result differs, and the keys that it writes.
    let mut calls = Vec::new();
    for included in &block.transactions {
        let Ok(transaction) = Transaction::decode(included.raw.clone()) else { continue };
        let program = ProgramId::of(&transaction, &mut state);
        match machine.execute(&mut state, &block.env(), &transaction, included.sender, Checks::All)
        {
            Ok(Executed { outcome, writes }) => {
                let keys: Vec<Key> = writes.iter().map(|write| write.key).collect();
                calls.push((program, outcome != included.to_unsealed().outcome, keys));
                state.apply(writes);
            }
            Err(_) => calls.push((program, true, Vec::new())),
        }
    }
    let executed = state.into_writes();
    let only_in = |ours: &[Write], theirs: &[Write]| -> Vec<Key> {
        let find = |key: &Key| theirs.binary_search_by_key(key, |write| write.key).ok();
        let differs = |write: &&Write| find(&write.key).is_none_or(|at| theirs[at] != **write);
        ours.iter().filter(differs).map(|write| write.key).collect()
    };
    let mut wrong = BTreeSet::from_iter(only_in(&block.writes, &executed));
    wrong.extend(only_in(&executed, &block.writes));
    let written: BTreeSet<Key> = calls.iter().flat_map(|(.., keys)| keys).copied().collect();
    let is_unexplained = !wrong.is_subset(&written);
    calls.retain(|(_, differs, keys)| {
        is_unexplained || *differs || keys.iter().any(|key| wrong.contains(key))
    });
    calls.into_iter().filter_map(|(program, ..)| program).collect()
}
