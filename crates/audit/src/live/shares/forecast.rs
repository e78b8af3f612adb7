//! Reads the values of transactions that this node made no hint for, a level at a time.
//!
//! A compiled path names a transaction's keys for a fraction of one run under revm, where scouting takes
//! a run for each level. Both only choose what is read early. So their mistakes cost time, and cannot
//! change a verdict.

use std::time::Duration;

use alloy_primitives::B256;
use forewarn_block::Included;
use forewarn_check::{Lineage, Subject};
use forewarn_evm::{Checks, Machine, Run, Runner, Stage, StateView, Unavailable};
use forewarn_state::Reader;
use forewarn_types::{Key, Value, rough_thread_cpu_time};

use crate::Result;
use crate::live::before::Before;

/// Ten times what a list of 600 reads takes.
const TIME_MAX: Duration = Duration::from_millis(20);
/// Within those bounds, a run with no verdict may take this for each unit of gas that its transaction used.
const NANOS_PER_GAS: u64 = 20;
const TIME_MIN: Duration = Duration::from_millis(1);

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
    let block = lineage.block();
    let included = &block.transactions[subject.index()];
    before.is_scouting = true;
    let _ = machine.execute(
        &mut Steered::new(subject.view(lineage, (applied, before))?, included),
        &block.env(),
        subject.transaction(),
        included.sender,
        Checks::Speculative,
    );
    before.is_scouting = false;
    Ok(before.was_exact().map(drop)?)
}

/// Only a view with a time limit is steered, so no run that gives a verdict is.
pub(super) struct Steered<V> {
    view: V,
    /// By the thread's CPU time.
    end: Duration,
}

impl<V> Steered<V> {
    pub fn new(view: V, included: &Included) -> Self {
        let paid = Duration::from_nanos(included.outcome.gas_used.saturating_mul(NANOS_PER_GAS));
        Self { view, end: rough_thread_cpu_time() + paid.clamp(TIME_MIN, TIME_MAX) }
    }
}

impl<V: StateView> StateView for Steered<V> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.view.get(key)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.view.block_hash(number)
    }

    fn time_left(&mut self) -> Option<Duration> {
        Some(self.end.saturating_sub(rough_thread_cpu_time()))
    }

    fn has_guessed(&self) -> bool {
        self.view.has_guessed()
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{Address, U256, hex};
    use forewarn_block::{Alone, Body, Changes, Shares};
    use forewarn_disk::Priority;
    use forewarn_ledger::testing::{SPEC, TestChain, Wallet, contract};
    use forewarn_types::BlockEnv;

    use super::*;

    const LIST: Address = Address::repeat_byte(7);

    /// A follower, and a block with one call of `code`, whose slots 1 to 100 are set.
    fn one_call(code: &[u8]) -> (TestChain, Lineage) {
        let slots =
            (1..=100).map(|it| (Key::Slot(LIST, U256::from(it).into()), Value::slot(U256::ONE)));
        let state = contract(LIST, code).into_iter().chain(slots);
        let [mut leader, follower] =
            [(); 2].map(|()| TestChain::new(state.clone(), TestChain::OPTIONS));
        let mut wallet = Wallet::new(0);
        wallet.gas_limit = 1 << 24;
        let (calls, writes) = leader.execute([wallet.sign(LIST.into(), U256::ZERO, &[])]);
        let (env, shares) =
            (BlockEnv { number: 1, timestamp: 1, rules: None }, Shares::deal(1, 0, vec![1], &[1]));
        let body = Body::shared(env, 1000, calls, vec![0], shares, Changes::of([writes]), &Alone);
        (follower, Lineage::alone(leader.tip.seal(body).0))
    }

    #[test]
    fn a_guess_does_not_make_a_cheap_call_dear() {
        // Only if slot 1 were empty would it recover signatures until its gas ended.
        let (follower, lineage) = one_call(&hex!(
            "601b602052 6001604052 6001606052 600154 602757 5b 5a5f52 5f5f60805f 6001 5afa 50 601556 00 5b"
        ));
        let subject = &Subject::identify(SPEC.chain_id, &lineage, [(0, None)]).unwrap()[0];
        let (machine, reader) =
            (&mut Machine::for_checks(&SPEC), &mut follower.ledger.state().reader());
        let before = &mut Before::new(&follower.ledger, &lineage, Priority::Needed);
        before.may_guess = true;
        before.want([subject.likely_reads(&lineage), vec![Key::Account(LIST)]].concat()).unwrap();
        before.read_misses(reader).unwrap();
        let guess = |_| {
            let start = forewarn_types::thread_cpu_time();
            subject.check(&lineage, machine, (0, before)).unwrap_err();
            assert!(!before.was_exact().unwrap());
            scout(machine, subject, &lineage, (0, before)).unwrap();
            forewarn_types::thread_cpu_time() - start
        };
        let took = (0..3).map(guess).min().unwrap();
        assert!(took < Duration::from_millis(10), "{took:?}");
        before.read_misses(reader).unwrap();
        assert!(
            subject.check(&lineage, machine, (0, before)).is_ok() && before.was_exact().unwrap()
        );
    }

    #[test]
    fn a_list_whose_every_entry_is_guarded_takes_one_round_of_reads() {
        // Reads slots 100 down to 1, and reverts at an empty one.
        let (follower, lineage) =
            one_call(&hex!("6064 5b 8054 600b57 5f5ffd 5b 60019003 80 600257 00"));
        let subject = &Subject::identify(SPEC.chain_id, &lineage, [(0, None)]).unwrap()[0];

        let (machine, reader) =
            (&mut Machine::for_checks(&SPEC), &mut follower.ledger.state().reader());
        let before = &mut Before::new(&follower.ledger, &lineage, Priority::Needed);
        before.may_guess = true;
        before.want([subject.likely_reads(&lineage), vec![Key::Account(LIST)]].concat()).unwrap();
        for is_scouted in [false, false, true] {
            if is_scouted {
                scout(machine, subject, &lineage, (0, before)).unwrap();
            }
            before.read_misses(reader).unwrap();
            let passes = subject.check(&lineage, machine, (0, before)).is_ok();
            assert_eq!((passes, before.was_exact().unwrap()), (is_scouted, is_scouted));
        }
    }
}
