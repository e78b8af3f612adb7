//! Events, which are what statements and feeds list: logs, and the ether that transactions send.
//!
//! Ether is shown as a `Transfer` log of the zero address, which has no code and so no logs of its own.
//! It comes before its transaction's logs.

use std::ops::Range;

use alloy_primitives::{Address, B256, Log};
use forewarn_block::{Block, Included, LogRef};
use forewarn_types::Outline;

use crate::extracts::bucket::Filing;
use crate::{Asset, Direction, TRANSFER};

/// Orders the events of a block: the logs before it, above a number that is greatest for a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Offset(pub u64);

impl Offset {
    /// Before every event, and after every event.
    pub const START: Self = Self(0);
    pub const END: Self = Self(u64::MAX);

    pub fn of_log(index: u32) -> Self {
        Self(u64::from(index) << 32 | u64::from(u32::MAX))
    }

    fn of_ether(logs_before: usize, transaction: usize) -> Self {
        Self(((logs_before as u64) << 32) + transaction as u64 + 1)
    }

    /// `None` for ether.
    pub fn log_index(self) -> Option<u32> {
        (self.0 as u32 == u32::MAX).then_some((self.0 >> 32) as u32)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event<L = Log> {
    pub offset: Offset,
    pub transaction_index: usize,
    pub transaction_hash: B256,
    pub log: L,
}

pub type EventRef<'a> = Event<LogRef<'a>>;

impl<L> Event<L> {
    fn with<M>(&self, log: M) -> Event<M> {
        let Self { offset, transaction_index, transaction_hash, .. } = *self;
        Event { offset, transaction_index, transaction_hash, log }
    }
}

impl Event {
    pub fn borrowed(&self) -> EventRef<'_> {
        let Log { address, data } = &self.log;
        self.with(LogRef { address, topics: data.topics(), data: &data.data })
    }
}

impl EventRef<'_> {
    pub fn owned(&self) -> Event {
        let LogRef { address, topics, data } = self.log;
        self.with(Log::new_unchecked(*address, topics.to_vec(), data.to_vec().into()))
    }

    /// What it moves, if it is ether or has the form that ERC-20 or ERC-721 gives a transfer.
    pub fn asset(&self) -> Option<Asset> {
        let LogRef { address, topics: [TRANSFER, from, to, id @ ..], data } = self.log else {
            return None;
        };
        let is_sound = id.len() * B256::len_bytes() + data.len() == B256::len_bytes()
            && [from, to].iter().all(|word| word.starts_with(&[0; 12]));
        is_sound.then(|| self.offset.log_index().map_or(Asset::Ether, |_| Asset::Token(*address)))
    }
}

/// What an event shows of its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub number: u64,
    pub hash: B256,
    pub timestamp: u64,
    pub timestamp_ms: u64,
}

impl From<&Block> for Stamp {
    #[inline]
    fn from(block: &Block) -> Self {
        let Block { hash, timestamp_ms, ref header, .. } = *block;
        Self { number: header.number, hash, timestamp: header.timestamp, timestamp_ms }
    }
}

/// Which events are wanted. Every list is sorted.
#[derive(Clone, Debug)]
pub enum Selection {
    /// See [`log_matches`].
    Logs { addresses: Vec<Address>, topics: Vec<Vec<B256>> },
    /// The accounts are words, as in a topic. With no direction, both count.
    Transfers { accounts: Vec<B256>, direction: Option<Direction>, asset: Asset },
}

/// Whether `log` has one of `addresses` and, at each position, one of those `topics`. An empty list allows
/// anything. As in geth, a position that allows any topic still needs one.
#[inline]
pub fn log_matches(log: LogRef, addresses: &[Address], topics: &[Vec<B256>]) -> bool {
    fn allows<T: Ord>(any: &[T], it: &T) -> bool {
        any.is_empty() || any.binary_search(it).is_ok()
    }
    allows(addresses, log.address)
        && topics.len() <= log.topics.len()
        && topics.iter().zip(log.topics).all(|(any, topic)| allows(any, topic))
}

impl Selection {
    pub fn wants(&self, event: &EventRef) -> bool {
        match self {
            Self::Logs { addresses, topics } => {
                event.offset.log_index().is_some() && log_matches(event.log, addresses, topics)
            }
            Self::Transfers { accounts, direction, asset } => {
                let is_own = |(position, word)| {
                    Direction::of_topic(position).is_some_and(|it| direction.unwrap_or(it) == it)
                        && accounts.binary_search(word).is_ok()
                };
                event.asset().is_some_and(|it| [Asset::Any, it].contains(asset))
                    && event.log.topics.iter().enumerate().any(is_own)
            }
        }
    }

    pub fn wants_ether(&self) -> bool {
        matches!(self, Self::Transfers { asset: Asset::Any | Asset::Ether, .. })
    }

    /// Whether it names so few accounts or topics that its events are read without their blocks.
    pub fn is_narrow(&self) -> bool {
        Filing::of(self).is_some()
    }

    /// Its addresses, topics and accounts.
    pub fn terms(&self) -> usize {
        match self {
            Self::Logs { addresses, topics } => addresses.len() + topics.iter().flatten().count(),
            Self::Transfers { accounts, .. } => accounts.len(),
        }
    }

    /// Its events in some of a block's `transactions`, ascending.
    pub fn pick(&self, block: &Block, transactions: Range<usize>) -> Vec<Event> {
        let mut events = Vec::new();
        for_each_event(block, transactions, self.wants_ether(), |event| {
            events.extend(self.wants(event).then(|| event.owned()));
        });
        events
    }
}

/// Those of some `transactions`, ascending.
pub fn for_each_event(
    block: &Block,
    transactions: Range<usize>,
    with_ether: bool,
    mut visit: impl FnMut(&EventRef),
) {
    for transaction_index in transactions {
        let Included { raw, hash, sender, outcome } = block.sound_transaction(transaction_index);
        let logs_before = block.preceding(transaction_index).logs;
        let mut visit = |offset, log: LogRef| {
            visit(&Event { offset, transaction_index, transaction_hash: *hash, log });
        };
        if with_ether
            && outcome.success
            && let Some(outline) = Outline::of(raw).filter(|it| !it.value.is_zero())
        {
            let payee = outline.to.unwrap_or_else(|| sender.create(outline.nonce));
            let topics = &[TRANSFER, sender.into_word(), payee.into_word()];
            let data = &outline.value.to_be_bytes::<32>();
            let offset = Offset::of_ether(logs_before, transaction_index);
            visit(offset, LogRef { address: &Address::ZERO, topics, data });
        }
        for (index, log) in (logs_before as u32..).zip(outcome.logs.iter()) {
            visit(Offset::of_log(index), log);
        }
    }
}
