//! A start's donor, which is a node or an archive.

use std::ops::RangeInclusive;

use forewarn_consensus::Piece;
use forewarn_log::Base;
use forewarn_recovery::{Description, Peer, Result};
use forewarn_types::{Entry, LogId, Members, NodeId, Position};

use crate::donor::Donor;
use crate::saved::SavedDonor;

pub enum AnyDonor {
    Node(Box<Donor>),
    Archive(Box<SavedDonor>),
}

macro_rules! either {
    ($($name:ident($($argument:ident: $type:ty),*) -> $answer:ty;)*) => {$(
        async fn $name(&mut self, $($argument: $type),*) -> Result<$answer> {
            match self {
                Self::Node(it) => Peer::$name(&mut **it, $($argument),*).await,
                Self::Archive(it) => it.$name($($argument),*).await,
            }
        }
    )*};
}

impl Peer for AnyDonor {
    fn id(&self) -> NodeId {
        match self {
            Self::Node(it) => it.id(),
            Self::Archive(it) => it.id(),
        }
    }

    fn description(&self) -> Description {
        match self {
            Self::Node(it) => it.description(),
            Self::Archive(it) => it.description(),
        }
    }

    either! {
        describe(applied: u64) -> ();
        entries(first: u64, committed: bool) -> Vec<Entry>;
        stretch(wanted: RangeInclusive<u64>, committed: bool) -> Vec<Entry>;
        pieces() -> Vec<Piece>;
        run(first: LogId) -> Vec<Entry>;
        rosters() -> Vec<Members>;
        has_unread() -> bool;
        base_before(block: u64) -> Base;
        segment_start(end: Position) -> Position;
        newest_term() -> u64;
    }
}
