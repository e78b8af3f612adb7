//! Reads the values of transactions that this node made no hint for, a level at a time.
//!
//! A compiled path names a transaction's keys for a fraction of one run under revm, where guessing takes
//! a run for each level. It only chooses what is read early. So a wrong path costs time, and cannot
//! change a verdict.

use forewarn_check::{Lineage, Subject};
use forewarn_evm::{Run, Runner, Stage, StateView};
use forewarn_state::Reader;

use crate::Result;
use crate::live::before::Before;

/// Returns the indexes of the transactions that no path covered.
pub(super) fn read_ahead(
    (runner, reader): (&mut Runner, &mut Reader),
    subjects: &[Subject],
    lineage: &Lineage,
    (applied, before): (u64, &mut Before),
) -> Result<Vec<usize>> {
    let (block, mut uncovered) = (lineage.block(), Vec::new());
    let mut runs: Vec<(&Subject, Run)> = Vec::new();
    for subject in subjects.iter().filter(|subject| subject.is_cold()) {
        let sender = block.transactions[subject.index()].sender;
        match runner.start(subject.transaction(), sender, &block.env()) {
            Some(run) => runs.push((subject, run)),
            None => uncovered.push(subject.index()),
        }
    }
    while !runs.is_empty() && !before.has_given_up {
        runner
            .advance(&mut Vec::from_iter(runs.iter_mut().map(|(it, run)| (run, it.transaction()))));
        let left = runs.iter().filter(|(_, run)| run.stage() == Stage::Left);
        uncovered.extend(left.map(|(subject, _)| subject.index()));
        runs.retain(|(_, run)| run.stage() == Stage::Reading);
        // The first pass notes the cold keys of the level, and the second has their values.
        for is_noting in [true, false] {
            before.may_guess = is_noting;
            for (subject, run) in &mut runs {
                let mut view = subject.view(lineage, (applied, before))?;
                for read in run.supplied()..run.reads().len() {
                    let value = view.get(&run.reads()[read].0).unwrap_or_default();
                    if !is_noting {
                        run.supply(read, value);
                    }
                }
            }
            before.was_exact()?;
            before.read_misses(reader)?;
        }
    }
    Ok(uncovered)
}
