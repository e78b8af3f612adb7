//! Asks a cluster about its past. Each answer is the model's, or an error.

use std::fmt::Debug;
use std::ops::RangeInclusive;

use alloy_primitives::{B256, U256};
use forewarn_ledger::testing::register_slot;
use forewarn_ledger::{Asset, Direction, Leave, Order, Result, Selection};
use forewarn_types::Key;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::cluster::Cluster;
use super::copies::Lack;
use super::model::{Target, WALLETS};

/// One question's outcome.
struct Asked {
    what: String,
    /// Why it got no answer.
    error: Option<forewarn_ledger::Error>,
    /// It may fail if any of these blocks lacks so much.
    needs: (RangeInclusive<u64>, Lack),
}

#[track_caller]
fn judge<T: PartialEq + Debug>(
    what: String,
    (answer, truth): (Result<T>, T),
    needs: (RangeInclusive<u64>, Lack),
) -> Asked {
    answer.iter().for_each(|it| assert_eq!(*it, truth, "a wrong answer for {what}"));
    Asked { what, error: answer.err(), needs }
}

impl Cluster {
    /// Panics at a wrong answer. Returns an error for which no lack of history is an excuse, if there was one.
    pub fn question(&self, rounds: usize, rng: &mut StdRng) -> Option<String> {
        let kinds = [
            Self::ask_for_block,
            Self::ask_for_value,
            Self::ask_for_value,
            Self::ask_for_events,
            Self::ask_by_nonce,
            Self::ask_by_hash,
            Self::ask_by_time,
        ];
        let mut unexcused = None;
        for ask in (0..rounds).flat_map(|_| kinds).filter(|_| self.model.head() > 0) {
            let block = rng.random_range(1..=self.model.head());
            let Asked { what, error, needs: (blocks, lack) } =
                Leave::Always.during(|| ask(self, block, rng));
            let [first, last] = [blocks.start(), blocks.end()].map(|it| self.model.period_of(*it));
            if let Some(error) = error
                && (first..=last).all(|it| self.copies.excused(it) < lack)
            {
                unexcused = Some(format!("no answer for {what}: {error}"));
            }
        }
        unexcused
    }

    fn all_blocks(&self) -> RangeInclusive<u64> {
        1..=self.model.head()
    }

    fn ask_for_block(&self, block: u64, _: &mut StdRng) -> Asked {
        let answer = self.own.ledger.committed_block(block).map(|it| it.hash);
        let truth = self.model.block(block).hash;
        judge(format!("block {block}"), (answer, truth), (block..=block, Lack::Objects))
    }

    /// Mostly of a key that is written soon after, so that the answer is in a period nearby.
    fn ask_for_value(&self, block: u64, rng: &mut StdRng) -> Asked {
        let next = self.model.payments(block..=self.model.head()).nth(rng.random_range(0..200));
        let key = match next.map_or_else(|| Target::draw(rng), |it| it.1.target) {
            _ if rng.random_ratio(1, 10) => Key::Account(WALLETS.choose(rng).unwrap().address),
            Target::Payee(payee) => Key::Account(payee),
            Target::Slot(slot) => register_slot(slot),
        };
        let answer = self.own.ledger.at(block).and_then(|it| it.value(&key));
        let (what, truth) = (format!("{key:?} at block {block}"), self.model.value(block, &key));
        judge(what, (answer, truth), (block..=self.model.head(), Lack::WriteSets))
    }

    fn ask_for_events(&self, block: u64, rng: &mut StdRng) -> Asked {
        let (head, target) = (self.model.head(), Target::draw(rng));
        let blocks = if rng.random() { 1..=head } else { block..=rng.random_range(block..=head) };
        let selection = match target {
            Target::Payee(payee) => Selection::Transfers {
                accounts: vec![payee.into_word()],
                direction: Some(Direction::In),
                asset: Asset::Any,
            },
            Target::Slot(slot) => Selection::Logs {
                addresses: Vec::new(),
                topics: vec![Vec::new(), vec![U256::from(slot).into()]],
            },
        };
        let found = self.model.payments(blocks.clone()).filter(|it| it.1.target == target);
        let mut truth = Vec::from_iter(found.map(|it| it.1.hash));
        let order = if rng.random() { Order::Ascending } else { Order::Descending };
        if order == Order::Descending {
            truth.reverse();
        }
        let (what, mut given) = (format!("{target:?} in {blocks:?}, {order:?}"), Vec::new());
        let statement = self.own.ledger.statement(&selection, blocks.clone(), order, 8);
        let outcome = statement.and_then(|mut all| {
            all.try_for_each(|found| {
                found.map(|it| given.extend(it.events.iter().map(|it| it.transaction_hash)))
            })
        });
        // A client keeps what came before an error.
        assert!(truth.starts_with(&given), "wrong events for {what}: {given:?}, not {truth:?}");
        judge(what, (outcome.map(|()| given), truth), (blocks, Lack::Objects))
    }

    fn ask_by_nonce(&self, block: u64, rng: &mut StdRng) -> Asked {
        let sender = WALLETS.choose(rng).unwrap().address;
        let next = self.model.payments(block..=self.model.head()).find(|it| it.1.sender == sender);
        let used = next.filter(|_| rng.random_ratio(7, 8));
        let nonce = used.map_or_else(|| self.model.next_nonce(sender), |it| it.1.nonce);
        let answer = self.own.ledger.transaction_by_nonce(sender, nonce);
        let answer = answer.map(|it| it.map(|(block, at)| block.sound_transaction(at).hash));
        let needs = used.map_or(self.all_blocks(), |it| it.0..=it.0);
        let what = format!("nonce {nonce} of {sender}, in {:?}", used.map(|it| it.0));
        judge(what, (answer, used.map(|it| it.1.hash)), (needs, Lack::Objects))
    }

    fn ask_by_hash(&self, block: u64, rng: &mut StdRng) -> Asked {
        let (made, newest) = (self.model.block(block), self.model.block(self.model.head()));
        let hash = made.payments.first().map(|it| it.hash);
        let answer =
            self.own.ledger.find_transaction(hash.unwrap_or(B256::from(rng.random::<[u8; 32]>())));
        let answer = answer.map(|it| it.map(|(block, _)| block.number()));
        let is_past_the_span =
            u128::from(newest.time_ms - made.time_ms) > self.hash_span.as_millis();
        let may_be_unknown = is_past_the_span && matches!(answer, Ok(None));
        let truth = hash.filter(|_| !may_be_unknown).map(|_| block);
        judge(
            format!("a hash of block {block}"),
            (answer, truth),
            (self.all_blocks(), Lack::Objects),
        )
    }

    fn ask_by_time(&self, block: u64, _: &mut StdRng) -> Asked {
        let answer = self.own.ledger.block_at_time(self.model.block(block).time_ms + 1);
        judge(
            format!("the time of block {block}"),
            (answer, block),
            (self.all_blocks(), Lack::Objects),
        )
    }
}
