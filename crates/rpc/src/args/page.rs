//! What a page of logs or transfers asks for, and the cursors that join pages and resume feeds.

use std::borrow::Cow;

use alloy_eips::BlockNumberOrTag::Earliest;
use alloy_primitives::{Address, B256, FixedBytes};
use forewarn_ledger::{Asset, Direction, Offset, Order, Selection, Stamp};
use forewarn_types::sip_hash;

use super::filter::OneOrMany;
use super::{Arg, Blocks, Count, Fields, Filter, Read, Unread};
use crate::limits::{FILTER_TERMS_MAX, PAGE_EVENTS, PAGE_EVENTS_MAX};

/// A place in the chain. It depends on no node, filter or order, and never expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Cursor {
    pub block: u64,
    pub offset: Offset,
    /// The block's, unless the client left it out.
    pub hash: Option<B256>,
}

/// The block and the offset, big-endian; the hash, or zeros; and 4 bytes that check those.
type Token = FixedBytes<52>;

impl Cursor {
    pub fn new(stamp: &Stamp, offset: Offset) -> Self {
        Self { block: stamp.number, offset, hash: Some(stamp.hash) }
    }

    pub fn token(self) -> Token {
        let place =
            FixedBytes::<16>::from(u128::from(self.block) << 64 | u128::from(self.offset.0));
        let body: FixedBytes<48> = place.concat_const(self.hash.unwrap_or_default());
        body.concat_const((sip_hash::<1, 3>(&[0; 16], body.as_slice()) as u32).into())
    }

    fn of_token(token: Token) -> Option<Self> {
        let place = u128::from_be_bytes(*token.first_chunk()?);
        let hash = Some(B256::from_slice(&token[16..48])).filter(|it| !it.is_zero());
        let cursor = Self { block: (place >> 64) as u64, offset: Offset(place as u64), hash };
        (cursor.token() == token).then_some(cursor)
    }

    /// Whether an event of `block` is still to come, in `order`.
    pub fn precedes(self, block: u64, offset: Offset, order: Order) -> bool {
        let (own, other) = ((self.block, self.offset), (block, offset));
        if order == Order::Ascending { own < other } else { own > other }
    }
}

impl Arg<'_> for Cursor {
    fn read(json: &str) -> Read<Self> {
        if !json.starts_with('{') {
            return Token::read(json).ok().and_then(Self::of_token).ok_or_else(|| {
                "want one that a node gave, unchanged, or the last log's blockNumber and logIndex".into()
            });
        }
        Fields::read(json, |fields| {
            // A transfer has its own.
            if let Some(Unread(own)) =
                fields.take("cursor")?.filter(|Unread(it)| !it.starts_with('{'))
            {
                return Self::read(own);
            }
            let (Count(block), Count(index)) =
                (fields.require("blockNumber")?, fields.require("logIndex")?);
            let index = index.try_into().map_err(|_| "logIndex: number > 32 bits")?;
            Ok(Self { block, offset: Offset::of_log(index), hash: fields.take("blockHash")? })
        })
    }
}

#[derive(Clone)]
pub(crate) struct PageQuery {
    pub selection: Selection,
    pub blocks: Blocks,
    pub limit: usize,
    pub order: Order,
    pub cursor: Option<Cursor>,
}

impl PageQuery {
    fn take(fields: &mut Fields, selection: Selection, blocks: Blocks, order: Order) -> Read<Self> {
        let limit = fields.take("limit")?.map_or(PAGE_EVENTS, |Count(it)| it as usize);
        if !(1..=PAGE_EVENTS_MAX).contains(&limit) {
            return Err(format!("limit: want 1 to {PAGE_EVENTS_MAX}, have {limit}"));
        }
        let (order, cursor) = (fields.take("order")?.unwrap_or(order), fields.take("cursor")?);
        Ok(Self { selection, blocks: blocks.resumed(cursor, order), limit, order, cursor })
    }
}

pub(crate) struct LogsQuery(pub PageQuery);

impl Arg<'_> for LogsQuery {
    fn read(json: &str) -> Read<Self> {
        Fields::read_all(json, |fields| {
            let filter = Filter::take(fields, Earliest)?;
            PageQuery::take(fields, filter.selection(), filter.blocks, Order::Ascending).map(Self)
        })
    }
}

pub(crate) struct TransfersQuery(pub PageQuery);

impl Arg<'_> for TransfersQuery {
    fn read(json: &str) -> Read<Self> {
        Fields::read_all(json, |fields| {
            let (selection, blocks) = (take_transfers(fields)?, Blocks::take(fields, Earliest)?);
            PageQuery::take(fields, selection, blocks, Order::Descending).map(Self)
        })
    }
}

pub(super) fn take_transfers(fields: &mut Fields) -> Read<Selection> {
    let OneOrMany::<Address>(accounts) = fields.require("account")?;
    if !(1..=FILTER_TERMS_MAX).contains(&accounts.len()) {
        return Err(format!("account: want 1 to {FILTER_TERMS_MAX} addresses"));
    }
    Ok(Selection::Transfers {
        accounts: accounts.iter().map(Address::into_word).collect(),
        direction: fields.take("direction")?,
        asset: fields.take("token")?.unwrap_or(Asset::Any),
    })
}

fn either<T>(json: &str, [first, second]: [(&str, T); 2]) -> Read<T> {
    match Cow::read(json)? {
        word if word.eq_ignore_ascii_case(first.0) => Ok(first.1),
        word if word.eq_ignore_ascii_case(second.0) => Ok(second.1),
        _ => Err(format!(r#"want "{}" or "{}", have {json:.40}"#, first.0, second.0)),
    }
}

impl Arg<'_> for Order {
    fn read(json: &str) -> Read<Self> {
        either(json, [("asc", Self::Ascending), ("desc", Self::Descending)])
    }
}

impl Arg<'_> for Direction {
    fn read(json: &str) -> Read<Self> {
        either(json, [("in", Self::In), ("out", Self::Out)])
    }
}

impl Arg<'_> for Asset {
    fn read(json: &str) -> Read<Self> {
        if Cow::read(json)?.eq_ignore_ascii_case("ether") {
            return Ok(Self::Ether);
        }
        let token = Address::read(json).map(Self::Token);
        token.map_err(|cause| format!(r#"want an address or "ether": {cause}"#))
    }
}
