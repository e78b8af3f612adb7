//! Log subscriptions that have caught up, by the addresses or topics that could wake them.
//!
//! Most follow one wallet, and most blocks hold nothing for it. Were each to look through every
//! block, a few thousand would hold up all feeds. So each block is looked through once, for all.

use std::collections::{BTreeSet, HashMap};

use alloy_primitives::{B256, U128};
use forewarn_ledger::Ledger;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::args::Filter;

pub(super) struct Sleepers(Mutex<State>);

struct State {
    /// The last block that has been looked through.
    seen: u64,
    by_term: BTreeSet<(B256, U128)>,
    alarms: HashMap<U128, oneshot::Sender<u64>>,
}

impl Sleepers {
    pub fn new(seen: u64) -> Self {
        Self(Mutex::new(State { seen, by_term: BTreeSet::new(), alarms: HashMap::new() }))
    }

    /// A block from `next` on, before which nothing matches `filter`. May wait for it to come.
    pub async fn skip(&self, id: U128, filter: &Filter, next: u64) -> u64 {
        let (alarm, woken) = oneshot::channel();
        let bed = Bed { sleepers: self, id, filter };
        {
            let mut state = self.0.lock();
            if next <= state.seen || bed.terms().next().is_none() {
                return next;
            }
            state.by_term.extend(bed.terms().map(|term| (term, id)));
            state.alarms.insert(id, alarm);
        }
        woken.await.map_or(next, |number| number.max(next))
    }

    /// Wakes those that the blocks up to `head` may concern, and everyone if they cannot be read.
    pub fn look(&self, ledger: Option<&Ledger>, head: u64) {
        let State { seen, by_term, alarms } = &mut *self.0.lock();
        while *seen < head && !alarms.is_empty() {
            *seen += 1;
            let Some(block) = ledger.and_then(|ledger| ledger.recent_block(*seen)) else {
                alarms.drain().for_each(|(_, alarm)| _ = alarm.send(*seen));
                break;
            };
            let logs = block.transactions.iter().flat_map(|it| it.outcome.logs.iter());
            let terms =
                logs.flat_map(|log| log.topics.iter().copied().chain([log.address.into_word()]));
            for term in terms {
                let concerned = (term, U128::MIN)..=(term, U128::MAX);
                for (_, id) in by_term.extract_if(concerned, |_| true) {
                    let _ = alarms.remove(&id).map(|alarm| alarm.send(*seen));
                }
            }
        }
        *seen = head;
    }
}

/// Takes a sleeper off the lists, however its wait ends.
struct Bed<'a> {
    sleepers: &'a Sleepers,
    id: U128,
    filter: &'a Filter,
}

impl Bed<'_> {
    /// One of the filter's conditions. The last is the rarest, as a rule: a wallet follows the
    /// token and the event.
    fn terms(&self) -> impl Iterator<Item = B256> {
        let topics = self.filter.topics.iter().rfind(|any| !any.is_empty());
        let addresses = self.filter.addresses.iter().filter(move |_| topics.is_none());
        topics.into_iter().flatten().copied().chain(addresses.map(|address| address.into_word()))
    }
}

impl Drop for Bed<'_> {
    fn drop(&mut self) {
        let mut state = self.sleepers.0.lock();
        state.alarms.remove(&self.id);
        self.terms().for_each(|term| _ = state.by_term.remove(&(term, self.id)));
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use forewarn_ledger::testing::{TestChain, Wallet};
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_subscription_sleeps_until_a_block_names_its_wallet_or_cannot_be_read() {
        let (mut chain, sleepers) = (TestChain::default(), Sleepers::new(0));
        let (mut wallet, mut other, id) = (Wallet::new(0), Wallet::new(1), U128::ONE);
        let filter = Filter { topics: vec![vec![wallet.address.into_word()]], ..Filter::default() };
        {
            let mut asleep = pin!(sleepers.skip(id, &filter, 1));
            assert_eq!(asleep.as_mut().now_or_never(), None);
            chain.commit([other.register(0, 1)]);
            sleepers.look(Some(&chain.ledger), 1);
            assert_eq!(asleep.as_mut().now_or_never(), None);
            for value in [1, 2] {
                chain.commit([wallet.register(0, value)]);
            }
            sleepers.look(Some(&chain.ledger), 3);
            assert_eq!(asleep.now_or_never(), Some(2));
        }
        assert_eq!(sleepers.skip(id, &filter, 3).now_or_never(), Some(3));
        let mut asleep = pin!(sleepers.skip(id, &filter, 4));
        assert_eq!(asleep.as_mut().now_or_never(), None);
        sleepers.look(None, u64::MAX);
        assert_eq!(asleep.now_or_never(), Some(4));
        assert!(sleepers.0.lock().by_term.is_empty());
    }
}
