//! Cuts a share into pieces, so that it takes about as long as one of them while cores are idle.

use forewarn_check::{Groundwork, Lineage};
use forewarn_types::NodeId;

use super::lane::Lane;
use super::stopwatch::Kind;

/// Under a millisecond of payments.
const HINTED_MAX: usize = 12;
/// Signatures are recovered by eights. These take about 2 ms, and their reads as long again.
const UNHINTED_MAX: usize = 8;
/// A thread may wait for the disk in any piece, so more pieces than threads would only add waits.
const PIECES_MAX: usize = Lane::Ordinary.threads().1;
/// Of a piece that is larger for that reason.
const TRANSACTIONS_MAX: usize = 32;
/// A transaction that used more is a piece by itself, in the costly lane.
const ORDINARY_GAS_MAX: u64 = 1_000_000;

/// A transaction's index in its block.
pub(super) type Wanted = (usize, Option<Groundwork>);

pub(super) enum Work {
    Transactions(Kind, Vec<Wanted>),
    Header,
    /// Hashes a part of the write set ahead of [`Self::StateRoot`], which does whatever is left.
    Writes(usize),
    StateRoot,
}

impl Work {
    pub fn kind(&self) -> Kind {
        if let Self::Transactions(kind, _) = self { *kind } else { Kind::Roots }
    }
}

/// The longest come first. A stand-in has no `groundwork`. `None` if the block has no shares.
pub(super) fn cut(
    share: NodeId,
    lineage: &Lineage,
    groundwork: Option<Vec<Option<Groundwork>>>,
) -> Option<Vec<(Lane, Work)>> {
    let (block, shares) = (lineage.block(), lineage.block().shares.as_ref()?);
    let [ordinary, reading, roots] = match groundwork {
        Some(_) => [Lane::Ordinary, Lane::Reading, Lane::Roots],
        None => [Lane::StandIn; 3],
    };
    let mut groundwork = groundwork.into_iter().flatten();
    let (mut pieces, mut hinted, mut unhinted) = (Vec::new(), Vec::new(), Vec::new());
    for index in shares.transactions_of(share) {
        let mut groundwork = groundwork.next().flatten();
        groundwork.iter_mut().for_each(|it| drop(it.reads.take_if(|it| !it.serve(lineage))));
        let is_costly = block.transactions[index].outcome.gas_used > ORDINARY_GAS_MAX
            || groundwork.as_ref().is_some_and(|it| it.is_costly);
        if is_costly {
            pieces
                .push((Lane::Costly, Work::Transactions(Kind::Costly, vec![(index, groundwork)])));
        } else if groundwork.as_ref().is_some_and(|it| it.reads.is_some()) {
            hinted.push((index, groundwork));
        } else {
            unhinted.push((index, groundwork));
        }
    }
    if shares.roots == share {
        pieces.extend([(roots, Work::StateRoot), (ordinary, Work::Header)]);
        pieces.extend((1..lineage.claims().parts()).map(|part| (ordinary, Work::Writes(part))));
    }
    let kinds = [
        (ordinary, Kind::Hinted, evenly(hinted, HINTED_MAX)),
        (reading, Kind::Unhinted, evenly(unhinted, UNHINTED_MAX)),
    ];
    for (lane, kind, parts) in kinds {
        pieces.extend(parts.map(|it| (lane, Work::Transactions(kind, it))));
    }
    Some(pieces)
}

fn evenly(all: Vec<Wanted>, usual_max: usize) -> impl Iterator<Item = Vec<Wanted>> {
    let count = all.len().div_ceil(usual_max).min(PIECES_MAX);
    let count = count.max(all.len().div_ceil(TRANSACTIONS_MAX));
    let mut all = all.into_iter();
    (1..=count).rev().map(move |left| {
        let size = all.len() / left;
        all.by_ref().take(size).collect()
    })
}
