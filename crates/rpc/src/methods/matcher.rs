//! Tells each subscription to logs or transfers where its events are.
//!
//! Most follow one wallet, and most blocks hold nothing for it. So each block is looked through once, for all.
//! A subscription is filed under a hash of the fields that it fixes, and which fields those are is its *shape*. An
//! event costs one look-up for each shape in use, however many subscriptions there are.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{BuildHasher, Hasher};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use alloy_primitives::map::{DefaultHashBuilder, HashMap};
use alloy_primitives::{Address, B256};
use forewarn_block::Block;
use forewarn_ledger::{Asset, Direction, Selection, TRANSFER, for_each_event};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// A subscription that has so many waiting has its last one widened instead.
const LEADS_MAX: usize = 32;
/// A key's low bits, which are zero, so that it can be filed with a place.
const PLACES: u64 = (1 << 16) - 1;
const _: () = assert!(2 * crate::limits::WATCHES_MAX as u64 <= PLACES);
pub(super) const WHOLE_BLOCK: Range<usize> = 0..usize::MAX;

/// Where a subscription may have events. It has none between its leads.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Lead {
    pub blocks: RangeInclusive<u64>,
    /// In each of them.
    pub transactions: Range<usize>,
}

pub(super) struct Matcher {
    /// Seeded at random, because clients choose their topics.
    hasher: DefaultHashBuilder,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The last block that has been looked through. `None` once no more will be.
    seen: Option<u64>,
    /// How many keys have each shape. Bit 0 is the address, and the topics follow.
    shapes: BTreeMap<u8, usize>,
    /// Each key with the place of an inbox. There may be millions.
    filed: BTreeSet<u64>,
    inboxes: Vec<Option<Arc<Inbox>>>,
    free_places: Vec<usize>,
}

struct Inbox {
    selection: Arc<Selection>,
    /// And whether no more will come.
    leads: Mutex<(VecDeque<Lead>, bool)>,
    news: Notify,
}

/// One subscription's place in a [`Matcher`], which it leaves when this is dropped.
pub(super) struct Watch {
    matcher: Arc<Matcher>,
    place: usize,
    inbox: Arc<Inbox>,
}

impl Matcher {
    pub fn new(seen: u64) -> Self {
        let state = State { seen: Some(seen), ..State::default() };
        Self { hasher: DefaultHashBuilder::default(), state: state.into() }
    }

    /// Its first lead is all the blocks so far.
    pub fn watch(self: &Arc<Self>, selection: Arc<Selection>) -> Watch {
        let inbox = Arc::new(Inbox { selection, leads: Mutex::default(), news: Notify::new() });
        let mut state = self.state.lock();
        match state.seen {
            Some(seen) => inbox.add(0..=seen, WHOLE_BLOCK),
            None => inbox.close(),
        }
        let place = state.free_places.pop().unwrap_or_else(|| {
            state.inboxes.push(None);
            state.inboxes.len() - 1
        });
        state.inboxes[place] = Some(inbox.clone());
        for (shape, key) in self.keys(&inbox.selection) {
            *state.shapes.entry(shape).or_default() += 1;
            state.filed.insert(key | place as u64);
        }
        Watch { matcher: self.clone(), place, inbox }
    }

    /// For each block in turn.
    pub fn look(&self, block: &Block) {
        let State { seen, shapes, filed, inboxes, .. } = &mut *self.state.lock();
        let under = |key: u64| {
            filed.range(key..=key | PLACES).flat_map(|it| &inboxes[(it & PLACES) as usize])
        };
        let number = *seen.insert(block.number());
        let count = if shapes.is_empty() { 0 } else { block.transactions.len() };
        // Thousands may be filed under a key that most events have. Each is told once, and picks for itself.
        let mut spans = HashMap::<u64, Range<usize>>::default();
        for_each_event(block, 0..count, true, |event| {
            let (address, at) = (event.log.address.into_word(), event.transaction_index);
            let key = |&shape| self.key(shape, [&address].into_iter().chain(event.log.topics));
            for key in shapes.keys().map(key).filter(|&key| under(key).next().is_some()) {
                spans.entry(key).or_insert(at..at).end = at + 1;
            }
        });
        for (key, span) in spans {
            under(key).for_each(|inbox| inbox.add(number..=number, span.clone()));
        }
    }

    /// In place of [`Self::look`], for blocks that have left memory.
    pub fn pass(&self, blocks: RangeInclusive<u64>) {
        let mut state = self.state.lock();
        state.seen = Some(*blocks.end());
        state.inboxes().for_each(|inbox| inbox.add(blocks.clone(), WHOLE_BLOCK));
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.seen = None;
        state.inboxes().for_each(|inbox| inbox.close());
    }

    fn key<'a>(&self, shape: u8, fields: impl Iterator<Item = &'a B256>) -> u64 {
        let mut hasher = self.hasher.build_hasher();
        hasher.write_u8(shape);
        for (_, field) in fields.enumerate().filter(|(at, _)| shape >> at & 1 == 1) {
            hasher.write(field.as_slice());
        }
        hasher.finish() & !PLACES
    }

    /// Each wanted event has one of these shapes and keys.
    fn keys(&self, selection: &Selection) -> Vec<(u8, u64)> {
        match selection {
            Selection::Logs { addresses, topics } => {
                let addresses = Vec::from_iter(addresses.iter().map(Address::into_word));
                self.keys_of(&Vec::from_iter(
                    [&addresses].into_iter().chain(topics).map(Vec::as_slice),
                ))
            }
            Selection::Transfers { accounts, direction, asset } => {
                let token = if let Asset::Token(it) = asset { &[it.into_word()][..] } else { &[] };
                let mut keys = Vec::new();
                if *direction != Some(Direction::In) {
                    keys.extend(self.keys_of(&[token, &[TRANSFER], accounts]));
                }
                if *direction != Some(Direction::Out) {
                    keys.extend(self.keys_of(&[token, &[TRANSFER], &[], accounts]));
                }
                keys
            }
        }
    }

    /// Of the fields that allow several values only the last counts, or the keys would multiply.
    fn keys_of(&self, fields: &[&[B256]]) -> Vec<(u8, u64)> {
        let varied = fields.iter().rposition(|any| any.len() > 1);
        let counted = (0..fields.len()).filter(|&at| fields[at].len() == 1 || Some(at) == varied);
        let shape = counted.fold(0, |shape, at| shape | 1 << at);
        let key = |choice: usize| {
            let chosen =
                fields.iter().map(|any| any.get(choice).or(any.first()).unwrap_or(&B256::ZERO));
            (shape, self.key(shape, chosen))
        };
        (0..varied.map_or(1, |at| fields[at].len())).map(key).collect()
    }
}

impl State {
    fn inboxes(&self) -> impl Iterator<Item = &Arc<Inbox>> {
        self.inboxes.iter().flatten()
    }
}

impl Inbox {
    fn add(&self, blocks: RangeInclusive<u64>, transactions: Range<usize>) {
        let (leads, _) = &mut *self.leads.lock();
        let is_full = leads.len() == LEADS_MAX;
        match leads.back_mut() {
            Some(last) if last.blocks == blocks => {
                let Range { start, end } = last.transactions;
                last.transactions = start.min(transactions.start)..end.max(transactions.end);
            }
            Some(last) if is_full || last.blocks.end() == blocks.end() => {
                *last = Lead {
                    blocks: *last.blocks.start()..=*blocks.end(),
                    transactions: WHOLE_BLOCK,
                };
            }
            _ => {
                leads.push_back(Lead { blocks, transactions });
                self.news.notify_one();
            }
        }
    }

    fn close(&self) {
        self.leads.lock().1 = true;
        self.news.notify_one();
    }
}

impl Watch {
    /// `None` once the matcher has closed. It must run on the matcher's thread, or it could get half of a block.
    pub async fn next(&self) -> Option<Lead> {
        loop {
            {
                let (leads, is_closed) = &mut *self.inbox.leads.lock();
                if *is_closed || !leads.is_empty() {
                    return leads.pop_front();
                }
            }
            self.inbox.news.notified().await;
        }
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let State { shapes, filed, inboxes, free_places, .. } = &mut *self.matcher.state.lock();
        inboxes[self.place] = None;
        free_places.push(self.place);
        for (shape, key) in self.matcher.keys(&self.inbox.selection) {
            shapes.entry(shape).and_modify(|keys| *keys -= 1);
            filed.remove(&(key | self.place as u64));
        }
        shapes.retain(|_, keys| *keys > 0);
    }
}

#[cfg(test)]
mod tests {
    use forewarn_ledger::testing::{REGISTER, TestChain, Wallet};
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_subscription_is_led_only_to_its_own_transactions_unless_it_or_the_matcher_falls_behind() {
        let (mut chain, matcher) = (TestChain::default(), Arc::new(Matcher::new(0)));
        let (mut wallet, mut other) = (Wallet::new(0), Wallet::new(1));
        let topics =
            vec![vec![wallet.address.into_word()], vec![B256::ZERO, B256::with_last_byte(1)]];
        let logs = Selection::Logs { addresses: vec![Address::ZERO, REGISTER], topics };
        let watch = matcher.watch(logs.into());
        let leads = || {
            let all = std::iter::from_fn(|| watch.next().now_or_never()?);
            Vec::from_iter(all.map(|it| (it.blocks, it.transactions)))
        };
        matcher.look(&chain.commit([other.register(0, 1), wallet.register(2, 1)]));
        matcher.look(&chain.commit([other.register(0, 1), wallet.register(1, 1)]));
        assert_eq!(leads(), [(0..=0, WHOLE_BLOCK), (2..=2, 1..2)]);

        for _ in 3..=40 {
            matcher.look(&chain.commit([wallet.register(0, 1), wallet.register(1, 1)]));
        }
        assert_eq!(leads()[LEADS_MAX - 2..], [(33..=33, 0..2), (34..=40, WHOLE_BLOCK)]);
        matcher.pass(41..=50);
        matcher.close();
        assert_eq!(leads(), [(41..=50, WHOLE_BLOCK)]);
        assert_eq!(watch.next().now_or_never(), Some(None));
        drop(watch);
        let state = matcher.state.lock();
        assert!(state.filed.is_empty() && state.shapes.is_empty());
    }
}
