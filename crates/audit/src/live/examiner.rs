//! Gives second opinions, and finds the programs that may be to blame, on a thread of low priority.

use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender, bounded, select_biased};
use forewarn_block::Block;
use forewarn_check::check_old;
use forewarn_disk::Priority;
use forewarn_evm::{Machine, Mismatch};
use forewarn_ledger::{Ledger, Overlay};
use forewarn_types::{Key, Niceness, NodeId, Value, Write};

use super::dispute::Event;
use super::message::Question;
use super::recall::Recall;
use super::whole::{count, examine};
use crate::suspects::suspects;
use crate::{Difference, Error, Result};

const ERRANDS_MAX: usize = 8;

/// Who asks, and what.
pub(super) type Errand = (NodeId, Question);

pub(super) struct Examiner {
    id: NodeId,
    ledger: Ledger,
    recall: Arc<Recall>,
    errands: Receiver<Errand>,
    events: Sender<Event>,
}

impl Examiner {
    pub fn new(
        id: NodeId,
        ledger: Ledger,
        recall: Arc<Recall>,
        events: Sender<Event>,
    ) -> (Self, Sender<Errand>) {
        let (send, errands) = bounded(ERRANDS_MAX);
        (Self { id, ledger, recall, errands, events }, send)
    }

    pub fn run_errands(self, stopped: &Receiver<()>) {
        Niceness::Upkeep.set();
        loop {
            let errand = select_biased! {
                recv(stopped) -> _ => return,
                recv(self.errands) -> errand => errand,
            };
            let Ok((asker, question)) = errand else { return };
            self.report(self.answer(asker, question));
        }
    }

    fn report(&self, event: Option<Event>) {
        if let Some(event) = event {
            let _ = self.events.send(event);
        }
    }

    fn answer(&self, asker: NodeId, question: Question) -> Option<Event> {
        let block = self.ledger.block(question.block).ok()??;
        if block.hash != question.hash
            || block.number() == 0
            || self.ledger.head_number() < question.head
        {
            return None;
        }
        let mut truths = Vec::new();
        let old_value = match question.doubted.and_then(|key| block.write(&key)) {
            Some(write) => {
                match self.ledger.written_before(&write.key, block.number(), Priority::Background) {
                    Err(forewarn_ledger::Error::Doubted { .. }) => return None,
                    held => held.map_err(Error::from).and_then(|held| {
                        let note = |_: &_| truths.push(truth(write.key, held.clone()));
                        Ok(check_old(&block, write, &held).inspect_err(note)?)
                    }),
                }
            }
            None => Ok(()),
        };
        let verdict =
            conclude(block.number(), old_value.and_then(|()| examine(&self.ledger, &block)))?;
        // It would execute its own block on the state that made it wrong, and agree.
        if verdict.is_ok() && block.shares.as_ref().is_some_and(|it| it.maker == self.id) {
            return None;
        }
        if let Err(difference) = &verdict {
            // Two followers have now found it. This comes before the halt, which may be cleared.
            self.retire_suspects(&block, truths, difference);
        }
        Some(Event::Examined { asker, block: block.number(), difference: verdict.err() })
    }

    /// `truths` replace what history says of the state before `block`.
    fn retire_suspects(&self, block: &Block, truths: Vec<Write>, difference: &Difference) {
        let Ok(before) = self.ledger.at(block.number() - 1) else { return };
        let mut before = Overlay::new(before.with_priority(Priority::Background));
        before.apply(truths);
        let suspects = suspects(&mut Machine::new(self.ledger.spec()), before, block).into_iter();
        let mismatches = suspects.map(|program| Mismatch { program, what: difference.to_string() });
        self.recall.update(mismatches);
    }
}

fn truth(key: Key, held: Value) -> Write {
    Write { key, old: held.clone(), new: held }
}

/// `None` if a failed read left the question open.
fn conclude(block: u64, result: Result<()>) -> Option<Result<(), Difference>> {
    let (outcome, verdict) = match result {
        Ok(()) => ("matched", Some(Ok(()))),
        Err(Error::Difference(difference)) => ("differed", Some(Err(difference))),
        Err(error) => {
            tracing::warn!("could not audit block {block}: {error}");
            ("failed", None)
        }
    };
    count(outcome);
    verdict
}

#[cfg(test)]
mod tests {
    use alloy_primitives::U256;
    use forewarn_disk::Disk;
    use forewarn_evm::Programs;
    use forewarn_ledger::testing::{TestChain, Wallet, register_slot};
    use forewarn_store::{Checkpoint, Store};
    use forewarn_types::Payload;

    use super::*;
    use crate::live::lookout;

    /// A right block writes a slot that is wrong in a follower's cache, store and genesis. That follower asks
    /// another, which is wrong alike, and so is played by the same ledger.
    fn second_opinion(is_genesis_dropped: bool) -> Option<Event> {
        let mut leader = TestChain::default();
        let (calls, writes) = leader.execute([Wallet::new(0).register(1, 7)]);
        let entry = leader.seal(calls, writes);

        let (mut follower, disk) = (TestChain::default(), Disk::cached().unwrap());
        let (ledger, dir, key) = (follower.ledger.clone(), follower.data_dir(), register_slot(1));
        let rot = [Write { key, old: Value::Absent, new: Value::slot(U256::ONE) }];
        if is_genesis_dropped {
            Checkpoint::hollow(&dir.join("genesis")).unwrap();
        } else {
            let genesis =
                Store::open(&dir.join("genesis"), disk.clone(), Default::default()).unwrap();
            genesis.apply(genesis.position(), &rot).and_then(|()| genesis.flush()).unwrap();
        }
        ledger.store().apply(ledger.position(), &rot).unwrap();
        ledger.state().load_blocking(key, Priority::Needed).unwrap();
        ledger.confirm_reads(|| {});

        let Payload::Block { number, bytes } = &entry.payload else { panic!() };
        let (events, found) = bounded(1);
        lookout::check(&ledger, &ledger.decode(*number, bytes).unwrap(), &events);
        let Ok(Event::Found { question, .. }) = found.try_recv() else { panic!("nobody is asked") };
        follower.commit_entries(&[entry]);
        let recall = Recall::open(&dir, disk, ledger.clone(), Programs::new(ledger.spec()));
        let (examiner, _) = Examiner::new(3, ledger, recall.into(), events);
        examiner.answer(2, question)
    }

    #[test]
    #[should_panic(expected = "known bug two-wrong-followers-halt-for-a-right-block")]
    fn two_followers_whose_genesis_shares_their_wrong_value_halt_for_no_right_block() {
        let halts =
            matches!(second_opinion(false), Some(Event::Examined { difference: Some(_), .. }));
        assert!(!halts, "known bug two-wrong-followers-halt-for-a-right-block");
    }

    #[test]
    fn a_follower_that_has_dropped_its_genesis_does_not_second_a_wrong_value() {
        assert!(second_opinion(true).is_none());
    }
}
