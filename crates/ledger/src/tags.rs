//! What the index is told about a block. Any change here changes every piece, and so is a new version of
//! the index's format. A tag is only a fingerprint, so whoever follows a posting checks the block itself.

use alloy_primitives::{Address, B256, b256};
use forewarn_block::Block;
use forewarn_index::{Edge, Kind, Posted};
use forewarn_store::Salt;
use forewarn_types::{Key, Outline, SipHashes, sip_hash};

/// `Transfer(address,address,uint256)`, of ERC-20 and ERC-721.
pub const TRANSFER: B256 =
    b256!("ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Out,
    In,
}

impl Direction {
    /// For the account in this topic of a [`TRANSFER`].
    pub(crate) fn of_topic(position: usize) -> Option<Self> {
        [None, Some(Self::Out), Some(Self::In)].get(position).copied().flatten()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asset {
    /// Ether, and every token.
    Any,
    /// The value of a transaction that succeeded. What contracts send on is in no block.
    Ether,
    Token(Address),
}

/// Something that blocks are found by.
#[derive(Clone, Copy)]
pub(crate) enum Subject<'a> {
    Transaction(&'a B256),
    Nonce(&'a Address, u64),
    /// The account is a word, as in a topic.
    Transfer(&'a B256, Direction, Asset),
    Address(&'a Address),
    /// At any position, but for a transfer's accounts.
    Topic(&'a B256),
    Key(&'a Key),
}

impl Subject<'_> {
    #[inline(always)]
    fn with_input<T>(self, take: impl FnOnce(Kind, &[u8]) -> T) -> T {
        let (mut bytes, mut length) = ([0; 54], 0);
        let mut join = |parts: [&[u8]; 3]| {
            for part in parts {
                bytes[length..length + part.len()].copy_from_slice(part);
                length += part.len();
            }
        };
        let (kind, ()) = match self {
            Self::Transaction(hash) => return take(Kind::Hash, &hash[..]),
            Self::Address(address) => return take(Kind::Address, &address[..]),
            Self::Topic(topic) => return take(Kind::Topic, &topic[..]),
            Self::Key(Key::Account(address)) => return take(Kind::Key, &address[..]),
            Self::Key(Key::Code(hash)) => return take(Kind::Key, &hash[..]),
            Self::Key(Key::Slot(address, slot)) => {
                (Kind::Key, join([&address[..], &slot[..], &[]]))
            }
            Self::Nonce(sender, nonce) => {
                (Kind::Nonce, join([&sender[..], &nonce.to_le_bytes(), &[]]))
            }
            Self::Transfer(account, way, asset) => {
                let asset = match &asset {
                    Asset::Any => &[][..],
                    Asset::Ether => &[0],
                    Asset::Token(token) => &token[..],
                };
                (Kind::Transfer, join([&account[..], &[way as u8], asset]))
            }
        };
        take(kind, &bytes[..length])
    }
}

/// Makes tags with a cluster's salt, which clients do not know.
#[derive(Clone, Copy)]
pub struct Tagger(pub Salt);

impl Tagger {
    /// Of the index's checksums.
    pub(crate) fn seed(&self) -> u32 {
        self.hash(b"index") as u32
    }

    /// [`forewarn_index::check_pages`], for this chain.
    pub fn check_pages(&self, start: &[u8], offset: u64, bytes: &[u8]) -> Option<u64> {
        forewarn_index::check_pages(self.seed(), start, offset, bytes)
    }

    #[inline(always)]
    pub(crate) fn hash(&self, bytes: &[u8]) -> u64 {
        sip_hash::<1, 3>(&self.0.0, bytes)
    }

    #[inline]
    pub(crate) fn tag(&self, subject: Subject) -> u64 {
        subject.with_input(|kind, bytes| kind.tag(self.hash(bytes)))
    }

    pub(crate) fn edge(&self, number: u64, hash: &B256) -> Edge {
        Edge::new(number, self.hash(&hash[..]))
    }

    /// The tags of its writes come first, in the writes' order. It reads all that a client can see of the block
    /// through the `sound_` methods, and so panics if a bit of that has flipped.
    pub fn posted(&self, block: &Block) -> Posted {
        block.sound_head();
        let expected = block.writes.len() + 10 * block.transactions.len();
        let mut hashes = SipHashes::<1, 3>::new(&self.0.0, expected);
        let mut kinds = Vec::with_capacity(expected);
        for_each_subject(
            block,
            #[inline(always)]
            |subject| {
                subject.with_input(
                    #[inline(always)]
                    |kind, bytes| {
                        kinds.push(kind);
                        hashes.push(bytes);
                    },
                );
            },
        );
        let mut tags = hashes.finish();
        tags.iter_mut().zip(kinds).for_each(|(hash, kind)| *hash = kind.tag(*hash));
        Posted {
            parent: self.edge(block.number().saturating_sub(1), &block.header.parent_hash),
            edge: self.edge(block.number(), &block.hash),
            time_ms: block.timestamp_ms,
            bytes: block.encoded_bytes as u64,
            tags,
        }
    }
}

#[inline(always)]
fn for_each_subject(block: &Block, mut visit: impl FnMut(Subject)) {
    block.sound_writes().for_each(|write| visit(Subject::Key(&write.key)));
    // Most logs repeat the contract and the event of one shortly before.
    let (mut events, mut turn) = ([None; 4], 0);
    for included in block.sound_transactions() {
        visit(Subject::Transaction(&included.hash));
        if let Some(outline) = Outline::of(&included.raw) {
            visit(Subject::Nonce(&included.sender, outline.nonce));
            if included.outcome.success && !outline.value.is_zero() {
                let payee = outline.to.unwrap_or_else(|| included.sender.create(outline.nonce));
                for (account, way) in [(included.sender, Direction::Out), (payee, Direction::In)] {
                    visit(Subject::Transfer(&account.into_word(), way, Asset::Any));
                    visit(Subject::Transfer(&account.into_word(), way, Asset::Ether));
                }
            }
        }
        for log in included.outcome.logs.iter() {
            let event = log.topics.first();
            if !events.contains(&Some((log.address, event))) {
                (events[turn % 4], turn) = (Some((log.address, event)), turn + 1);
                visit(Subject::Address(log.address));
                event.into_iter().for_each(|event| visit(Subject::Topic(event)));
            }
            for (position, topic) in log.topics.iter().enumerate().skip(1) {
                match Direction::of_topic(position).filter(|_| event == Some(&TRANSFER)) {
                    Some(way) => {
                        visit(Subject::Transfer(topic, way, Asset::Any));
                        visit(Subject::Transfer(topic, way, Asset::Token(*log.address)));
                    }
                    None => visit(Subject::Topic(topic)),
                }
            }
        }
    }
}
