//! Reads the values of transactions that this node made no hint for, a level at a time.
//!
//! A compiled path names a transaction's keys for a fraction of one run under revm, where scouting takes
//! a run for each level. Both only choose what is read early. So their mistakes cost time, and cannot
//! change a verdict.

use std::time::{Duration, Instant};

use alloy_primitives::B256;
use forewarn_check::{Lineage, Subject};
use forewarn_evm::{Checks, Machine, Run, Runner, Stage, StateView, Unavailable};
use forewarn_state::Reader;
use forewarn_types::{Key, Value};

use crate::Result;
use crate::live::before::Before;

/// Ten times what a list of 600 reads takes.
const SCOUT_TIME: Duration = Duration::from_millis(20);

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

/// Notes the whole next level of its cold keys. A plain run on guesses ends at the first guard that one fails, and
/// so finds a list's keys one at a time. This run steers past guards, as a hint's does, and has no result.
pub(super) fn scout(
    machine: &mut Machine,
    subject: &Subject,
    lineage: &Lineage,
    (applied, before): (u64, &mut Before),
) -> Result<()> {
    let (block, end) = (lineage.block(), Instant::now() + SCOUT_TIME);
    let sender = block.transactions[subject.index()].sender;
    let _ = machine.execute(
        &mut Steered { view: subject.view(lineage, (applied, before))?, end },
        &block.env(),
        subject.transaction(),
        sender,
        Checks::Speculative,
    );
    Ok(before.was_exact().map(drop)?)
}

/// Only a view with a time limit is steered, so no run that gives a verdict is.
struct Steered<V> {
    view: V,
    end: Instant,
}

impl<V: StateView> StateView for Steered<V> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.view.get(key)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.view.block_hash(number)
    }

    fn time_left(&mut self) -> Option<Duration> {
        Some(self.end.saturating_duration_since(Instant::now()))
    }

    fn has_guessed(&self) -> bool {
        self.view.has_guessed()
    }
}

#[test]
fn a_list_whose_every_entry_is_guarded_takes_one_round_of_reads() {
    use alloy_primitives::{Address, U256, hex};
    use forewarn_block::{Alone, Body, Changes, Shares};
    use forewarn_disk::Priority;
    use forewarn_ledger::testing::{SPEC, TestChain, Wallet, contract};
    use forewarn_types::BlockEnv;

    // Reads slots 100 down to 1, and reverts at an empty one.
    let (list, code) =
        (Address::repeat_byte(7), hex!("6064 5b 8054 600b57 5f5ffd 5b 60019003 80 600257 00"));
    let slots =
        (1..=100).map(|it| (Key::Slot(list, U256::from(it).into()), Value::slot(U256::ONE)));
    let state = contract(list, &code).into_iter().chain(slots);
    let [mut leader, follower] =
        [(); 2].map(|()| TestChain::new(state.clone(), TestChain::OPTIONS));
    let (calls, writes) = leader.execute([Wallet::new(0).sign(list.into(), U256::ZERO, &[])]);
    let (env, shares) =
        (BlockEnv { number: 1, timestamp: 1, rules: None }, Shares::deal(1, 0, vec![1], &[1]));
    let body = Body::shared(env, 1000, calls, vec![0], shares, Changes::of([writes]), &Alone);
    let lineage = Lineage::alone(leader.tip.seal(body).0);
    let subject = &Subject::identify(SPEC.chain_id, &lineage, [(0, None)]).unwrap()[0];

    let (machine, reader) =
        (&mut Machine::for_checks(&SPEC), &mut follower.ledger.state().reader());
    let before = &mut Before::new(&follower.ledger, &lineage, Priority::Needed);
    before.may_guess = true;
    before.want([subject.likely_reads(&lineage), vec![Key::Account(list)]].concat()).unwrap();
    for is_scouted in [false, false, true] {
        if is_scouted {
            scout(machine, subject, &lineage, (0, before)).unwrap();
        }
        before.read_misses(reader).unwrap();
        let passes = subject.check(&lineage, machine, (0, before)).is_ok();
        assert_eq!((passes, before.was_exact().unwrap()), (is_scouted, is_scouted));
    }
}
