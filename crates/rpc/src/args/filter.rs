//! Which logs a query, a filter or a subscription wants.

use std::ops::RangeInclusive;

use alloy_eips::BlockNumberOrTag;
use alloy_primitives::{Address, B256};
use forewarn_block::LogRef;
use forewarn_ledger::{Order, Selection, log_matches};
use serde::{Deserialize, Serialize};

use super::page::take_transfers;
use super::{Arg, Cursor, Fields, Read, Unread};
use crate::limits::FILTER_TERMS_MAX;
use crate::shape::each_element;

const TOPICS_MAX: usize = 4;

/// Each list is sorted, and an empty one allows anything.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Filter {
    pub blocks: Blocks,
    pub addresses: Vec<Address>,
    /// By position.
    pub topics: Vec<Vec<B256>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Blocks {
    Hash(B256),
    Range(BlockNumberOrTag, BlockNumberOrTag),
}

impl Default for Blocks {
    fn default() -> Self {
        Self::Range(BlockNumberOrTag::Latest, BlockNumberOrTag::Latest)
    }
}

impl Blocks {
    /// `first` is the default for `fromBlock`.
    pub(super) fn take(fields: &mut Fields, first: BlockNumberOrTag) -> Read<Self> {
        Self::take_as(fields, first, |tag| tag)
    }

    fn take_as<'a, T: Arg<'a>>(
        fields: &mut Fields<'a>,
        first: BlockNumberOrTag,
        tag: fn(T) -> BlockNumberOrTag,
    ) -> Read<Self> {
        let hash = fields.take("blockHash")?;
        match (hash, fields.take("fromBlock")?.map(tag), fields.take("toBlock")?.map(tag)) {
            (None, from, to) => Ok(Self::Range(from.unwrap_or(first), to.unwrap_or_default())),
            (Some(hash), None, None) => Ok(Self::Hash(hash)),
            _ => Err("cannot specify both blockHash and fromBlock/toBlock".into()),
        }
    }

    /// Those of a feed or a statement that goes on after `cursor`. Its client's `fromBlock` may have moved
    /// with the head since, and must not overtake the cursor. Going back, a number is the far end, and stays.
    pub fn resumed(self, cursor: Option<Cursor>, order: Order) -> Self {
        let (Self::Range(from, to), Some(cursor)) = (self, cursor) else { return self };
        let from = match order {
            Order::Ascending => 0,
            Order::Descending => fixed(from).unwrap_or(cursor.block),
        };
        Self::Range(from.into(), to)
    }

    /// The first block, unless that depends on the head.
    pub fn start(self) -> Option<u64> {
        let Self::Range(from, _) = self else { return None };
        fixed(from)
    }

    /// The blocks that count as they arrive. `None` for a hash, which names one that has come.
    pub fn bounds(self) -> Option<RangeInclusive<u64>> {
        let Self::Range(from, to) = self else { return None };
        Some(fixed(from).unwrap_or(0)..=fixed(to).unwrap_or(u64::MAX))
    }
}

fn fixed(tag: BlockNumberOrTag) -> Option<u64> {
    if tag.is_earliest() { Some(0) } else { tag.as_number() }
}

impl Filter {
    pub fn terms(&self) -> usize {
        self.addresses.len() + self.topics.iter().map(Vec::len).sum::<usize>()
    }

    pub fn matches(&self, log: LogRef) -> bool {
        log_matches(log, &self.addresses, &self.topics)
    }

    pub fn selection(&self) -> Selection {
        Selection::Logs { addresses: self.addresses.clone(), topics: self.topics.clone() }
    }

    /// `from` is the default for `fromBlock`.
    pub(super) fn take(fields: &mut Fields, from: BlockNumberOrTag) -> Read<Self> {
        let blocks = Blocks::take(fields, from)?;
        Self::take_within(fields, blocks)
    }

    fn take_within(fields: &mut Fields, blocks: Blocks) -> Read<Self> {
        let addresses = fields.take("address")?.map(|OneOrMany(all)| all).unwrap_or_default();
        let mut topics = Vec::new();
        each_element(fields.take("topics")?.map_or("[]", |Unread(list)| list), |position| {
            if topics.len() == TOPICS_MAX {
                return Err(format!("exceed max topics: limit {TOPICS_MAX}"));
            }
            let OneOrMany::<Option<B256>>(any) =
                Arg::read(position).map_err(|cause| format!("topics: {cause}"))?;
            // A null among the alternatives allows any topic.
            topics.push(any.into_iter().collect::<Option<_>>().unwrap_or_default());
            Ok(())
        })?;
        Some(Self { blocks, addresses, topics })
            .filter(|filter| filter.terms() <= FILTER_TERMS_MAX)
            .ok_or_else(too_many_terms)
    }
}

impl Arg<'_> for Filter {
    fn read(json: &str) -> Read<Self> {
        Fields::read_all(json, |fields| Self::take(fields, BlockNumberOrTag::Latest))
    }
}

/// A subscription's filter, and the place that it goes on after.
#[derive(Default)]
pub(crate) struct Followed {
    pub filter: Filter,
    pub cursor: Option<Cursor>,
}

impl Followed {
    fn new(mut filter: Filter, cursor: Option<Cursor>) -> Self {
        filter.blocks = filter.blocks.resumed(cursor, Order::Ascending);
        Self { filter, cursor }
    }
}

impl Arg<'_> for Followed {
    fn read(json: &str) -> Read<Self> {
        use BlockNumberOrTag::{Latest, Number};
        let (mut filter, cursor) = Fields::read_all(json, |it| {
            let blocks = Blocks::take_as(it, Latest, |FollowedBlock(tag)| tag)?;
            Ok((Filter::take_within(it, blocks)?, it.take("cursor")?))
        })?;
        let range = Fields::read(json, |it| Ok((it.take("fromBlock")?, it.take("toBlock")?)));
        // go-ethereum's client sends these two when its caller names no blocks, and wants only new logs.
        if range == Ok((Some(Number(0)), Some(Latest))) {
            filter.blocks = Blocks::default();
        }
        Ok(Self::new(filter, cursor))
    }
}

/// May be a plain number, since web3.js passes a subscription's arguments on as they are.
struct FollowedBlock(BlockNumberOrTag);

impl Arg<'_> for FollowedBlock {
    fn read(json: &str) -> Read<Self> {
        json.parse().map(BlockNumberOrTag::Number).or_else(|_| Arg::read(json)).map(Self)
    }
}

/// Its filter has only blocks.
pub(crate) struct FollowedTransfers(pub Selection, pub Followed);

impl Arg<'_> for FollowedTransfers {
    fn read(json: &str) -> Read<Self> {
        Fields::read_all(json, |fields| {
            let filter = Filter {
                blocks: Blocks::take(fields, BlockNumberOrTag::Latest)?,
                ..Filter::default()
            };
            Ok(Self(take_transfers(fields)?, Followed::new(filter, fields.take("cursor")?)))
        })
    }
}

fn too_many_terms() -> String {
    format!("exceed max addresses or topics: limit {FILTER_TERMS_MAX}")
}

/// Sorted, without repeats.
pub(super) struct OneOrMany<T>(pub Vec<T>);

impl<'a, T: Arg<'a> + Ord> Arg<'a> for OneOrMany<T> {
    fn read(json: &'a str) -> Read<Self> {
        let mut all = if json.starts_with('[') { Vec::read(json)? } else { vec![T::read(json)?] };
        all.sort_unstable();
        all.dedup();
        all.shrink_to_fit();
        Ok(Self(all))
    }
}
